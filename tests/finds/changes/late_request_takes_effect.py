#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# A plain HTTP client asks a paused node to remove a total. It asks another node instead, and then adds the total again.
# When the first node runs again, its copy must do nothing. With --drop it is a named sink that is dropped and committed.
# The first connection stays open, as behind a proxy. The request has the `base` or the `as_of` that the manual asks for.
# Also: --drop
import http.client

from lib import *

TOTAL = reactor("billed", "total", ["meter"])


def test() -> int:
    c = Cluster([source("meter")], [TOTAL])
    for _ in range(3):
        c.ready()
        leader, wave = c.leader(), c.write(("meter", 1))["wave"]
        paused, rest = (leader + 1) % 3, [leader, (leader + 2) % 3]
        ask = lambda *request: c.must(*request, nodes=rest)
        if "--drop" in sys.argv:
            frames = lambda: c.frames(leader, "signals=meter&sink=billing&empty=true")
            first_frame = lambda: next((it for it in frames() if "refused" not in it), None)
            request = "DELETE", f"/v1/sinks/billing?as_of={wave}", None
            renew = lambda: ask("POST", "/v1/sinks/billing/commit", {"wave": wave})
            is_there = lambda: "snapshot" not in until(first_frame, 30, "a frame")
        else:
            base = {"base": ask("GET", "/v1/graph")["id"]}
            request = "POST", "/v1/graph", json.dumps({"edit": {"remove": ["billed"]}, "drop_state": ["*"], **base})
            renew = lambda: c.must_edit(reactors=[TOTAL], nodes=rest)
            is_there = lambda: "billed" in c.read(nodes=rest)
        c.pause(paused)
        late = http.client.HTTPConnection("127.0.0.1", c.http[paused], timeout=40)
        late.request(*request)
        ask(*request)
        renew()
        c.resume(paused)
        answer = late.getresponse()
        print("the late copy got", answer.status, answer.read())
        if judge(
            "the late copy is refused, and what was made anew is there",
            (True, True),
            (answer.status != 200, is_there()),
        ):
            return 1
    return 0


main(test)
