"""0.2.0 kept no dates of its edits. So a later bill is unknown for that time, until a dated edit says that its price held then.

Usage: copy_of_a_price_is_unknown_after_upgrade.py PROGRAM [--control]. Uses operator/lib.py and WAVEFRONT_0_2_0, which makes one unrelated edit.
The price is 2 × spot + fee, and nobody writes the fee. The control founds the cluster on PROGRAM.
"""

from lib import *


def test(program: str, control: bool) -> str | None:
    sources = [{"name": "spot"}, {"name": "fee", "initial": 1}, {"name": "meter", "merge": "sum_by_key"}]
    price = reactor("price", "linear", ["spot", "fee"], weights=[2, 1])
    cluster = Cluster(program if control else release("0.2.0"), 1).found({"sources": sources, "reactors": [price]})
    at_ms = now_ms() - 3_600_000
    cluster.write("w", 1, {"source": "spot", "value": 5, "at_ms": at_ms})
    edit(cluster, reactor("unrelated", "sum", ["meter"]))
    upgrade(cluster, program)
    edit(cluster, {**price, "name": "copy"}, reactor("bill", "bill", ["copy", "meter"]))
    cluster.write("w", 2, {"source": "meter", "value": 10, "at_ms": at_ms + 1000})
    if not control and "unknown" not in str(shown := cluster.read("bill")):
        return f"expected the bill to be unknown, got {shown}"
    code, text = cluster.command("edit", "--from", str(at_ms))
    return text if code else differences({"bill": 110}, upgraded=cluster.read("bill"))


main(test)
