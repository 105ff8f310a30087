#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# Every customer's `register` and plain meter move to the bill of a customer far off in the graph. All nodes restart, and
# readings from before the move are corrected. The old bills must follow, now and in a replay. The control moves nothing.
from lib import *

CUSTOMERS = 200


def test() -> int:
    all_of = range(CUSTOMERS)
    c = Cluster(
        [source("price", initial=2), *(source(f"{name}/{i}") for i in all_of for name in ("dial", "meter"))],
        [
            *(reactor(f"used/{i}", "register", [f"dial/{i}"]) for i in all_of),
            *(reactor(f"bill/{i}", "bill", ["price", f"used/{i}", f"meter/{i}"]) for i in all_of),
        ],
    )
    at_ms = int(time.time() * 1000) - 3_600_000
    c.write(*((f"dial/{i}", 1000, 0, at_ms) for i in all_of))
    c.write(*(it for i in all_of for it in [(f"dial/{i}", 1100 + i, 0, at_ms + 1), (f"meter/{i}", 50, 0, at_ms)]))
    if not CONTROL:
        inputs = [["price", f"used/{CUSTOMERS - 1 - i}", f"meter/{CUSTOMERS - 1 - i}"] for i in all_of]
        c.must_edit(reactors=[reactor(f"bill/{i}", "bill", inputs[i]) for i in all_of])
    c.kill(0, 1, 2)
    for i in range(c.n):
        c.start(i)
    c.ready()
    corrections = (
        it for i in all_of for it in [(f"dial/{i}", 1010 + 2 * i, 0, at_ms + 1), (f"meter/{i}", i, 0, at_ms)]
    )
    wave = c.write(*corrections)["wave"]
    expected = {f"bill/{i}": 2 * (10 + 3 * i) for i in all_of}
    wrong = {name: bill for name, bill in c.read("bill/*").items() if bill != expected[name]}
    c.write(("price", 3))
    past = c.read("bill/7", wave=wave)["bill/7"]
    status, text = c.command("replay", "--http", f"127.0.0.1:{c.http[0]}")
    print(text)
    return judge("wrong bills, a past read and a replay", (0, expected["bill/7"], 0), (len(wrong), past, status))


main(test)
