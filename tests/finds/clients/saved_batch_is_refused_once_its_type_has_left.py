"""A batch with a value of a program's own type is saved, and its source is removed. The node restarts with a program that lacks the type.

The batch's repeat cannot be compared without the type. It is owed `already_saved`, and was called invalid.
PROGRAM must be driver.rs, built, with `wavefront` beside it.
--control keeps the program, and is owed the receipt.
"""

from pathlib import Path

import lib
from lib import CONTROL, PROGRAM, Cluster, call, run

UPDATES = [{"source": "m", "value": 1}, {"source": "p", "value": {"per_wh": 3, "band": 1}}]


def main():
    with Cluster({"sources": [{"name": "m", "merge": "sum"}, {"name": "p", "type": "price"}]}, nodes=1) as cluster:
        send = lambda: call(cluster.http[0], "/v1/write", {"writer": "w", "seq": 1, "updates": UPDATES})
        first = send()
        cluster.edit({"remove": ["p"]})
        cluster.command("backup", cluster.top / "for-a-checkpoint.wfa").check_returncode()
        cluster.kill(0)
        lib.PROGRAM = PROGRAM if CONTROL else Path(PROGRAM).with_name("wavefront")
        cluster.start(0)
        cluster.wait_ready()
        status, answer = send()
        return (first, (status, answer)) if CONTROL else ((409, "already_saved"), (status, answer.get("error")))


run(main)
