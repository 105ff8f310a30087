"""0.4.0 has billed November's highest day. After the upgrade, the meter's last reading is corrected. That is still kept,
but the start of its day is not, and the month becomes an error. In the control the cluster never ran 0.4.0. Needs faketime.
"""

import glob

from lib import *

# Readings expire by days of UTC, and the days of this zone begin six hours later.
ZONE = "Etc/GMT+6"
LINES = [{"name": "demand", "of": "used", "highest": 1, "interval": "day", "price": 10}]
GRAPH = {
    "keys": {"meter": {"expected": 10, "retain_days": 60}},
    "sources": [{"name": "dial", "per": "meter"}],
    "reactors": [
        reactor("used", "register", ["dial"], "meter"),
        reactor("monthly", "invoice", ["used"], "meter", zone=ZONE, period="month", lines=LINES),
    ],
}
LAST_DAY = NOVEMBER + 20 * DAY


def start_at(cluster: Cluster, at_ms: int, *flags: str) -> None:
    clock = {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME": f"{(at_ms - now_ms()) // 1000:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    cluster.nodes[0].stop().start(*flags, env=clock)
    if not cluster.wait():
        raise CannotRun(cluster.nodes[0].log())


def test(program: str, control: bool) -> tuple[bool, object, object]:
    cluster = Cluster(program if control else release("0.4.0"), 1)
    start_at(cluster, DECEMBER + DAY, "--found", "--nodes", "1", "--graph", cluster.file("graph.json", GRAPH))
    dials = [reading("dial", 7, LAST_DAY + hour * HOUR, 1000 + 10 * hour) for hour in range(-42, 5)]
    cluster.write("w", 1, *dials)
    cluster.program = cluster.nodes[0].program = program
    start_at(cluster, LAST_DAY + 60 * DAY + HOUR)
    finish(cluster)
    # A key forgets its expired readings with its next update.
    cluster.write("w", 2, reading("dial", 7, LAST_DAY + 60 * DAY, None))
    if (before := november(cluster, 7)["amount"]) != 2400:
        raise CannotRun(f"the month had {before} before the correction")
    cluster.write("w", 3, reading("dial", 7, LAST_DAY + 4 * HOUR, 1120))
    return (got := november(cluster, 7)["amount"]) != 3000, 3000, got


judged(test)
