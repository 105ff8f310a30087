"""reactors.md: "To end a bar, give the bills a price of another name or kind ... They are then exact."
A bill holds 5,000 amounts for a barred price, and stays unknown with its new price.
With --group it is keyed, has one amount, and a meter is mapped to a group for the time of the bar.

It needs the program of reactors.rs. In the control the bill holds 4,000, or with --group the price does not hang.
"""

# Also: --group

from lib import *

HOUR = 3_600_000
THEN = int(time.time() * 1000) - 9 * HOUR
PRICES = [source("spot", initial=3), source("flat", initial=7)]
PRICE = reactor("price", "rounded", ["spot"])


def hang(c: Cluster) -> None:
    c.write(("spot", -1, 0, THEN + 5 * HOUR))
    until(lambda: c.status().get("quarantined"), 20, "the bar")


def many() -> int:
    c = Cluster([*PRICES, source("use")], [PRICE, reactor("bill", "bill", ["price", "use"])], nodes=1)
    c.write(("spot", 3, 0, THEN))
    hang(c)
    count = 4000 if CONTROL else 5000
    c.write(*(("use", 1, 0, THEN + HOUR + 1000 * n) for n in range(count)))
    c.must_edit(rewire=[{"name": "bill", "replace": {"price": "flat"}}], from_ms=THEN)
    return judge("the bill", 7 * count, c.read("bill")["bill"])


def group() -> int:
    c = Cluster(
        [*PRICES, source("use", per="meter"), source("street_of", per="meter")],
        [
            PRICE,
            reactor("bill", "bill", ["price", "use"], "meter"),
            reactor("street", "group_sum", ["street_of", "bill"], "street"),
        ],
        nodes=1,
        keys={name: {"expected": 10, "retain_days": 30} for name in ("meter", "street")},
    )
    c.write(("spot", 3, 0, THEN))
    c.write(("use", 100, 1, THEN + HOUR))
    if not CONTROL:
        hang(c)
    c.write(("street_of", 2, 1, THEN))
    c.read()
    c.must_edit(rewire=[{"name": "bill", "replace": {"price": "flat"}}], from_ms=THEN)
    return judge("the street", 700, c.read("street")["street"]["keys"]["2"])


main(group if "--group" in sys.argv else many)
