"""readings.md: every total, bill and period "equals what you would compute from scratch ... or else it shows an error".

PROGRAM is programs/reactors.rs. While its price is barred, a plain bill is moved from one tenant's sum to another's, dated
back. No reading is corrected. After the mend the old tenant's statement is 4,000 and the new one's 3,000, in place of
0 and 7,000. --control leaves out the price that hangs."""

from lib import *

HOUR = 3_600_000
T0 = (int(time.time() * 1000) // HOUR - 10) * HOUR
GRAPH = {
    "sources": [{"name": "spot", "initial": 3}, {"name": "flat", "initial": 7}, {"name": "use"}]
    + [{"name": "fees", "merge": "sum"}],
    "reactors": [reactor("price", "rounded", ["spot"]), reactor("bill", "bill", ["price", "use"])]
    + [reactor("old", "sum", ["fees", "bill"]), reactor("new", "sum", ["fees"])]
    + [reactor(f"{it}/hourly", "close", [it], zone="UTC", period="hour") for it in ("old", "new")],
}


@script(3, GRAPH)
async def test(cluster, is_control):
    node = cluster.nodes[0]
    for source, minute, value in (("spot", 0, 3), ("use", 30, 1000), ("spot", 300, 3 if is_control else -1)):
        await cluster.write({"source": source, "at_ms": T0 + minute * 60_000, "value": value})
        await node.ask("/v1/read?signals=*", timeout=20)
    move = [{"name": "old", "remove": ["bill"]}, {"name": "new", "add": ["bill"]}]
    for rewire in (move, [{"name": "bill", "replace": {"price": "flat"}}]):
        code, answer = await node.ask("/v1/graph", {"edit": {"rewire": rewire}, "from_ms": T0}, 20)
        if code != 200:
            raise RuntimeError(answer)
    await asyncio.sleep(1)
    got = []
    for it in ("old", "new"):
        _, series = await node.ask(f"/v1/series?signal={it}/hourly&from_ms={T0}&to_ms={T0 + HOUR}", timeout=20)
        got.append(series["rows"][0]["amount"])
    return any(a != b and not isinstance(a, dict) for a, b in zip(got, (0, 7000))), "[0, 7000] or errors", got
