#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# An operator resets a total: one edit removes it, and a second adds it again. The node that takes the first edit is
# paused (SIGSTOP) before it answers. The client hangs up, sends the same request, with `base`, to another node as
# docs/changes.md says, and goes on. When the paused node runs again, its copy of the first edit must do nothing.
# It takes a race, so there are up to 12 rounds. The control pauses the node in the same way, but does not ask it.
import http.client

from lib import *

TOTAL = reactor("billed", "total", ["meter"])


def test():
    others = [reactor(f"other/{n}", "sum", ["meter"]) for n in range(3000)]
    c = Cluster([source("meter", merge="sum")], [TOTAL, *others], nodes=3)
    for round in range(1, 5 if CONTROL else 13):
        c.ready()
        paused = (c.leader() + 1) % 3
        rest = [i for i in range(3) if i != paused]
        removal = {"edit": {"remove": ["billed"]}, "drop_state": ["billed"], "base": c.must("GET", "/v1/graph")["id"]}
        connection = http.client.HTTPConnection("127.0.0.1", c.http[paused], timeout=1)
        if not CONTROL:
            connection.request("POST", "/v1/graph", json.dumps(removal))
        time.sleep(0.004 * (1 + round % 6))
        c.pause(paused)
        time.sleep(1)
        connection.close()
        removed = c.must("POST", "/v1/graph", removal, nodes=rest)["wave"]
        added = c.must_edit(reactors=[TOTAL], nodes=rest)["wave"]
        written = c.write(("meter", 500), nodes=rest)["wave"]
        before = c.read("billed", nodes=rest)
        c.resume(paused)
        time.sleep(2)
        _code, answer = c.firm("GET", "/v1/read?signals=billed", nodes=rest)
        if answer.get("values") != before:
            print(f"round {round}: removed in wave {removed}, added in {added}, written in {written}")
            for frame in c.frames(rest[0], f"signals=billed,meter&after={added - 1}", timeout=0.5):
                print("   ", frame)
            return judge("the total, two seconds after the node ran again", before, answer.get("values", answer))
    print(f"ok  in {round} rounds")
    return 0


main(test)
