#!/usr/bin/env python3
"""A named sink that is away and is owed a frame loses it, and no write is refused, if its signals were quiet while it was connected.

Imports lib.py of tests/finds/storage. Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Three nodes, default settings, disks of 24 MB. The sink has committed all that it got, and disconnects when the status first
lists it as at risk. Its signal then changes once. In the control it disconnects at the start.
"""

import socket

from lib import *

own_mounts()
GRAPH = {"sources": [{"name": "meter", "merge": "sum"}, {"name": "alarm", "merge": "last"}], "reactors": []}


def test(control: bool) -> "str | None":
    disk = 24 << 20
    c = Cluster(3, [], GRAPH, prepare=small_disk(disk))
    first = c.write("a", 1, [{"source": "alarm", "value": 1}])["wave"]
    c.commit("pager", first)
    sink = socket.create_connection(("127.0.0.1", c.ports[0][1]))
    sink.sendall(b"GET /v1/subscribe?signals=alarm&sink=pager HTTP/1.1\r\nHost: localhost\r\n\r\n")
    owed, refusal = None, None
    for seq in range(1, 2000):
        status = c.status(0)
        if not owed and (control or status.get("sinks_at_risk")):
            sleep(1.5)
            sink.close()
            sleep(1)
            owed = c.write("a", 2, [{"source": "alarm", "value": 2}])["wave"]
            log(f"the sink is away, and is owed wave {owed}. {c.used(0) * 100 // disk}% of a disk is in use")
        if status.get("sinks_without_history"):
            break
        rows = [{"source": "meter", "value": random.getrandbits(48)} for _ in range(10000)]
        code, answer = c.request(seq % 3, "POST", "/v1/write", {"writer": f"w{seq}", "seq": 1, "updates": rows})
        if code == 429 and "pager" in str(answer):
            refusal = answer
            break
        sleep(0.05)
    if not owed:
        raise CannotRun("the sink was never at risk")
    log("without history:", c.status(0).get("sinks_without_history"))
    # Nodes keep recent frames in memory too.
    c.kill(*c.members)
    [c.start(i) for i in c.members]
    c.whole(20)
    code, frame = next(c.frames(1, "signals=alarm&sink=pager", 20), (0, None))
    log(f"refusal: {refusal}. {c.used(0) * 100 // disk}% in use. The sink gets {code} {frame}")
    if code not in (200, 410):
        raise CannotRun("no answer")
    return code == 410 and f"expected: writes stop, and the sink gets wave {owed}. Got: no refusal, and {frame}"


main(test)
