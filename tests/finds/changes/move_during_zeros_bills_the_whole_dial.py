#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# Two meters are moved between registers just after they have sent 0: one once and undated, the other eight times and
# dated. Then they show their dials again. In the control the first has sent no 0, and the other seven.
from lib import *

HOUR, METERS = 3_600_000, ("undated", "dated")


def test() -> int:
    of = lambda name, has: [reactor(f"{name}/{it}", "register", ["other", *[it] * has]) for it in METERS]
    c = Cluster([source(it) for it in (*METERS, "other")], [*of("a", 1), *of("all", 1), *of("b", 0)])
    start = int(time.time() * 1000) - 100 * HOUR

    def send(hours: range) -> None:
        for hour in hours:
            dial = 500_000 + 100 * hour
            undated, dated = dial * (hour != 27 or CONTROL), dial * (hour not in range(20 + CONTROL, 28))
            c.write(("undated", undated), ("dated", dated, 0, start + hour * HOUR))

    send(range(28))
    c.must_edit_at(start + 27 * HOUR, ["dated"], [*of("a", 0), *of("b", 1)])
    send(range(28, 60))
    shown = c.read()
    return sum(judge(f"{it}: a + b", shown[f"all/{it}"], shown[f"a/{it}"] + shown[f"b/{it}"]) for it in METERS)


main(test)
