#!/usr/bin/env python3
"""Each time that named sinks come to need more, every node begins a new file. The files stay as long as the history.

Usage: SCRIPT PROGRAM [--control]
Default settings. A job names a sink and drops it again, 60 times. In the control it drops none.
EVENT=poll: a sink of a quiet signal connects for a second and is away for 1.5 s, ten times. In the control it stays away.
"""
# Also: EVENT=poll

import socket

from lib import *

EVENT = os.environ.get("EVENT", "job")


def test(control: bool) -> "str | None":
    c = Cluster(3)
    commit = lambda wave: c.request(0, "POST", "/v1/sinks/job/commit", {"wave": wave})
    if EVENT == "poll":
        commit(c.write("w", 1, [{"source": "acc", "value": 1}])["wave"]), sleep(1)
        for _ in range(3):
            c.request(0, "GET", "/v1/backup", timeout=20), sleep(1)
        for _ in range(10):
            with socket.create_connection(("127.0.0.1", c.ports[0][1])) as link:
                if not control:
                    link.sendall(b"GET /v1/subscribe?signals=v/acc&sink=job HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
                sleep(1.2)
            sleep(1.5)
    else:
        for seq in range(1, 61):
            commit(c.write("w", seq, [{"source": "acc", "value": 1}])["wave"]), sleep(0.08)
            control or c.request(0, "DELETE", "/v1/sinks/job"), sleep(0.08)
    files = [len(c.segments(i)) for i in c.members]
    log(files, c.status(0)["checkpoint_wave"])
    return None if max(files) < 7 else f"expected: a few files for {c.used(0)} bytes of log. Got: {files}"


main(test)
