"""changes.md: "A change takes effect in one wave"; "`base`: ... If another is in force, the change is refused"; "To move
an edit's date back, repeat its `rewire` or `retune` with the earlier date". (CHANGE1, CHANGE3, CHANGE12)

Two prices were raised from 1 to 10, dated too late. Two operators each move one of those edits back, on the same `base`.
Both get 200 "in force", but only one was made, so one bill stays at the wrong price. --control sends them in turn."""

from lib import *

HOUR = 3_600_000
T0 = int(time.time() * 1000) - 10 * HOUR
GRAPH = {
    "sources": [{"name": "spot", "initial": 1}, {"name": "use"}],
    "reactors": [reactor(f"price/{it}", "linear", ["spot"], weights=[1]) for it in "ab"]
    + [reactor(f"bill/{it}", "bill", [f"price/{it}", "use"]) for it in "ab"],
}


@script(3, GRAPH)
async def test(cluster, is_control):
    async def base():
        return (await cluster.nodes[0].ask("/v1/graph"))[1]["id"]

    async def raise_price(node, name, from_ms, base):
        edit = {"retune": [{"name": f"price/{name}", "params": {"weights": [10]}}]}
        return await cluster.nodes[node].ask("/v1/graph", {"base": base, "edit": edit, "from_ms": from_ms}, 20)

    await cluster.write({"source": "use", "value": 100, "at_ms": T0 + HOUR})
    for name in "ab":
        await raise_price(0, name, T0 + 2 * HOUR, await base())
    if is_control:
        answers = [await raise_price(node, name, T0, await base()) for node, name in enumerate("ab")]
    else:
        both = await base()
        answers = await asyncio.gather(*(raise_price(node, name, T0, both) for node, name in enumerate("ab")))
    print(*answers, sep="\n")
    bills = (await cluster.nodes[0].ask("/v1/read?signals=bill/*"))[1]["values"]
    wanted = {f"bill/{name}": 1000 if code == 200 else 100 for name, (code, _) in zip("ab", answers)}
    return bills != wanted, wanted, bills
