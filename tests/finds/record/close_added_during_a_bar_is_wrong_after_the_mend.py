"""readings.md: every total, bill and period "equals what you would compute from scratch ... or else it shows an error".

PROGRAM is programs/reactors.rs. A price hangs and is barred, and a billed reading is corrected. A `close` of
the bill is added, dated back. After the mend the bill is 6,300, but its statement says 2,300: the former cost of 4,000 is taken
from it, though it never got it. --keyed does it with `per`. --control leaves out the price that hangs."""

# Also: --keyed

from lib import *

HOUR = 3_600_000
T0 = (int(time.time() * 1000) // HOUR - 10) * HOUR
PER = "meter" if "--keyed" in sys.argv else None
GRAPH = {
    "keys": {"meter": {"expected": 10, "retain_days": 30}} if PER else {},
    "sources": [{"name": "spot", "initial": 3}, {"name": "flat", "initial": 7}, {"name": "use", "per": PER}],
    "reactors": [reactor("price", "rounded", ["spot"]), reactor("bill", "bill", ["price", "use"], PER)],
}


@script(3, GRAPH)
async def test(cluster, is_control):
    node = cluster.nodes[0]

    async def write(source, minute, value):
        await cluster.write({"source": source, "key": 0, "at_ms": T0 + minute * 60_000, "value": value})
        await node.ask("/v1/read?signals=*", timeout=20)

    async def edit(**edit):
        code, answer = await node.ask("/v1/graph", {"edit": edit, "from_ms": T0}, 20)
        if code != 200:
            raise RuntimeError(answer)

    await write("spot", 0, 3)
    await write("use", 30, 1000)
    await write("spot", 300, 3 if is_control else -1)
    await write("use", 30, 900)
    hourly = reactor("hourly", "close", ["bill"], PER, zone="UTC", period="hour")
    await edit(reactors=[hourly])
    await edit(rewire=[{"name": "bill", "replace": {"price": "flat"}}])
    await asyncio.sleep(1)
    values = (await node.ask("/v1/read?signals=bill"))[1]["values"]
    path = f"/v1/series?signal=hourly&from_ms={T0}&to_ms={T0 + HOUR}" + ("&key=0" if PER else "")
    got = {name: it["keys"]["0"] if PER else it for name, it in values.items()}
    got["hourly"] = (await node.ask(path, timeout=20))[1]["rows"][0]["amount"]
    return any(it != 6300 and not isinstance(it, dict) for it in got.values()), "6300 or an error for each", got
