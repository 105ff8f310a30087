#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control] [--order]
# A `register` moves from total a to total b, and a reading is corrected. A replay with the graph that is in force must
# find no difference. It starts at the move's own checkpoint. The control starts at that of a later, unrelated edit.
# So does --order, whose file lists the register after the totals.
# Also: --order
from lib import *

IS_REORDERED = "--order" in sys.argv and not CONTROL


def test() -> int:
    sources, used = [source("dial"), source("other")], reactor("used", "register", ["dial"])
    c = Cluster(sources, [used, reactor("a", "total", ["other", "used"]), reactor("b", "total", ["other"])], nodes=1)
    at_ms = int(time.time() * 1000) - 3_600_000
    c.write(("dial", 1000, 0, at_ms), ("dial", 1100, 0, at_ms + 1))
    totals = [reactor("a", "total", ["other"]), reactor("b", "total", ["other", "used"])]
    wave = c.must_edit(reactors=totals)["wave"]
    if CONTROL or IS_REORDERED:
        sources.append(source("unrelated"))
        wave = c.must_edit(sources=sources[-1:])["wave"]
    time.sleep(1)
    c.write(("dial", 1050, 0, at_ms + 1))
    with open(path := f"{c.dir}/same.json", "w") as file:
        json.dump({"sources": sources, "reactors": [*totals, used] if IS_REORDERED else [used, *totals]}, file)
    status, text = c.command("replay", "--http", f"127.0.0.1:{c.http[0]}", "--graph", path, "--after", str(wave))
    if status:
        raise CannotRun(text)
    print(text)
    return judge("no signal differs", True, "would have differed: 0" in text)


main(test)
