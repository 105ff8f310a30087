"""A backup is read so slowly that its checkpoint leaves the history first, which is a second long here. It must come whole all the same.

With --control the history has its default length.
"""

import random
import socket

from lib import *

KEYS, PER_BATCH = 1_000_000, 50_000

with Cluster(
    {"sources": [{"name": "m", "merge": "sum_by_key"}]}, nodes=1, flags=[] if CONTROL else ["--set", "history_s=1"]
) as c:
    keys = [random.getrandbits(53) for _ in range(KEYS)]

    def write_all(writer: str) -> None:
        for seq, first in enumerate(range(0, KEYS, PER_BATCH), 1):
            updates = [
                {"source": "m", "key": key, "value": random.getrandbits(40)} for key in keys[first : first + PER_BATCH]
            ]
            while c.write(writer, seq, updates, timeout=60)[0] != 200:
                time.sleep(0.1)

    write_all("before")
    link = c.connect(timeout=60)
    link.connect()
    link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    link.request("GET", "/v1/backup")
    download = link.getresponse()
    if download.status != 200:
        cannot_run(download.read())
    wave, end = c.call("/v1/read?signals=m")[1]["wave"], time.time() + 15
    write_all("meanwhile")
    write_all("again")
    while time.time() < end and c.call(f"/v1/read?signals=m&wave={wave}", timeout=60)[0] != 410:
        c.call("/v1/backup", timeout=60)
    try:
        print(f"the backup came whole, in {len(download.read())} bytes")
    except (OSError, http.client.HTTPException) as error:
        print(f"expected the whole backup, got {error!r}")
        sys.exit(1)
