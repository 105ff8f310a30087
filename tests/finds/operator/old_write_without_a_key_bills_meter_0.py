"""docs/keys.md, "Signals with `per`": "every update must name its key".

`wavefront write dial 5000` of 0.3.0 is run without --key. With --control, that of PROGRAM is.
"""

from lib import *

GRAPH = {
    "keys": {"meter": {"expected": 100, "retain_days": 40}},
    "sources": [{"name": "dial", "per": "meter"}],
    "reactors": [reactor("used", "register", ["dial"], "meter")],
}


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program, 1).found(GRAPH)
    cluster.write("w", 1, {"source": "dial", "key": 0, "value": 1000})
    print(*cluster.command("write", "dial", 5000, program=program if control else release("0.3.0")))
    return differences({"used": {"keys": {"0": 0}}}, afterwards=cluster.read("used"))


main(test)
