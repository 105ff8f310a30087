"""After the upgrade, even a copy of the price under another name leaves a later bill unknown if one of the price's sources still had its `initial`.

Usage: copy_of_a_price_is_unknown_after_upgrade.py PROGRAM [--control]. Uses operator/lib.py and WAVEFRONT_7880328, which makes one unrelated edit.
The price is 2 × spot + fee, and nobody writes the fee. The control follows the changelog, and gives the copy a new source for the fee.
"""

from lib import *


def test(program: str, control: bool) -> str | None:
    sources = [{"name": "spot"}, {"name": "fee", "initial": 1}, {"name": "meter", "merge": "sum_by_key"}]
    price = reactor("price", "linear", ["spot", "fee"], weights=[2, 1])
    cluster = Cluster(second_release(), 1).found({"sources": sources, "reactors": [price]})
    at_ms = now_ms() - 3_600_000
    cluster.write("w", 1, {"source": "spot", "value": 5, "at_ms": at_ms})
    edit(cluster, reactor("unrelated", "sum", ["meter"]))
    upgrade(cluster, program)
    if control:
        cluster.ask("POST", "/v1/graph", {"edit": {"sources": [{"name": "new_fee", "initial": 1}]}})
        price["inputs"] = ["spot", "new_fee"]
    edit(cluster, {**price, "name": "copy"}, reactor("bill", "bill", ["copy", "meter"]))
    cluster.write("w", 2, {"source": "meter", "value": 10, "at_ms": at_ms + 1000})
    return differences({"bill": 110}, upgraded=cluster.read("bill"))


main(test)
