#!/usr/bin/env python3
"""A read that fails for a moment is taken for rot. If that strikes all nodes, they give up for good history that is intact on every disk.

Needs Linux and Python 3.9. Three nodes with default settings, and a named sink that needs all of the history.
TRIGGER=crowd (the default): the nodes may open 1,024 files, and for 3 s more clients connect than they take, and send nothing.
TRIGGER=eio: reads of segments fail for 1 s. That needs a C compiler.
Meanwhile a client reads an old wave. With --control it does the same, with no crowd or error.
"""

# Also: TRIGGER=eio
import resource
import socket

from lib import *

TRIGGER = os.environ.get("TRIGGER", "crowd")


def few_files(c, i):
    c.prefix[i] = ["prlimit", "--nofile=1024:1024"]


def test(control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    c = Cluster(3, prepare=few_files if TRIGGER == "crowd" else failing_disk)
    first = c.write("w", 1, [{"source": "acc", "value": 1}])["wave"]
    c.commit("billing", first)
    waves = [
        c.write("w", seq, [{"source": "acc", "value": random.getrandbits(40)} for _ in range(20000)])["wave"]
        for seq in range(2, 160)
    ]
    sleep(1)
    hold = http.client.HTTPConnection("127.0.0.1", c.ports[0][1], timeout=2)
    read = lambda: c.request(0, "GET", f"/v1/read?signals=v/acc&wave={waves[120]}", link=hold)
    before = read()
    assert before[0] == 200, before

    began, crowd = now(), []

    def gather():
        while now() - began < 3 and len(crowd) < 15000:
            for i in c.members:
                crowd.append(socket.create_connection(("127.0.0.1", c.ports[i][1]), 2))
            len(crowd) > 3300 and sleep(0.001)

    thread = threading.Thread(target=gather, daemon=True)
    if not control:
        thread.start() if TRIGGER == "crowd" else fail(c, c.members, READ)
    while now() - began < (3 if TRIGGER == "crowd" else 1):
        read()
        sleep(0.05)
    if not control:
        thread.join() if TRIGGER == "crowd" else fail(c, c.members, 0)
    for link in crowd:
        link.close()
    sleep(5)
    code, answer = read()
    if code == 410 or c.status(0)["sinks_without_history"]:
        c.show()
        print(
            *[line for line in c.tail(0, 10**6).splitlines() if "cannot read" in line or "rotted" in line][:2], sep="\n"
        )
        return f"expected: {before}, as before. Got: {code} {answer}"
    if (code, answer) != before:
        raise CannotRun(f"{code} {answer}")


main(test)
