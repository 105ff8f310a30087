"""While the clocks are set back, a window swaps a meter that has only undated updates, of which an `energy` made it keep and
forget some. The edit needs none of those, so it must hold from the clocks. 0.5.0 put it off for six hours.
--control leaves out the `energy`, which the edit does not touch.
"""

from lib import *


def scenario() -> int:
    reactors = [reactor("w", "window", ["old"], ms=HOUR), reactor("bill", "bill", ["p", "use"])]
    reactors += [] if CONTROL else [reactor("kwh", "energy", ["old"])]
    sources = [{"name": "old", "remember": 4}, {"name": "new"}, {"name": "use"}]
    sources += [{"name": "p", "initial": 2}, {"name": "q", "initial": 3}]
    cluster = Cluster({"sources": sources, "reactors": reactors}, nodes=1, clock=time.time() * 1000 + 6 * HOUR)
    cluster.write([update("use", 0), update("new", 0)])
    for _ in range(12):
        cluster.write([update("old", 1)])
    cluster.offset_s = 0
    cluster.restart(0)
    cluster.ready()
    time.sleep(2)
    edit = {"reactors": [reactor("w", "window", ["new"], ms=HOUR), reactor("bill", "bill", ["q", "use"])]}
    print(cluster.call("POST", "/v1/graph", {"edit": edit}))
    time.sleep(0.3)
    cluster.write([update("new", 100, cluster.now()), update("use", 100, cluster.now())])
    values = cluster.read()
    return verdict(("window", 112, values["w"]), ("bill", 300, values["bill"]))


main(scenario)
