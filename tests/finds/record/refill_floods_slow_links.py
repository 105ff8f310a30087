"""One disk of five is emptied. Its share would cross a link of 10 Mbit/s in about 20 s.

The control has 40 Mbit/s. It waits out the limit of 60 s, so it takes about 80 s. Needs tc.
"""

import asyncio
import random
import re
import subprocess
import time

from lib import now, reactor, script
from narrow import narrow

GRAPH = {
    "keys": {"meter": {"expected": 1000, "retain_days": 400, "parts": 1}},
    "sources": [{"name": "dial", "per": "meter"}],
    "reactors": [reactor("used", "register", ["dial"], "meter")],
}


@script(5, GRAPH)
async def _(cluster, control):
    when = {"source": "dial", "at_ms": int(time.time() - 100 * 86_400) * 1000, "step_ms": 900_000}
    for first in range(0, 500, 50):
        await cluster.write(
            *(
                dict(when, key=key, values=[(n << 24) + random.getrandbits(24) for n in range(9000)])
                for key in range(first, first + 50)
            )
        )
    await asyncio.sleep(12)
    leader = await cluster.leader()
    node = next(it for it in cluster.nodes if it is not leader)
    share = subprocess.getoutput(f"du -sm --exclude=pages --exclude=reserve {node.folder}").split()[0]
    narrow(cluster, 40 if control else 10)
    node.kill(), node.wipe(), node.start()
    began, cause = now(), await cluster.whole(60)
    sent = sum(map(int, re.findall(r"Sent (\d+)", subprocess.getoutput("tc -s class show dev lo"))))
    return (
        bool(cause),
        f"a replica of {share} MB within 60 s",
        f"{'none' if cause else 'one'} after {now() - began:.0f} s and {sent / 1e6:.0f} MB of traffic",
    )
