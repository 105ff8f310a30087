"""readings.md: every total, bill and period "equals what you would compute from scratch ... or else it shows an error".
reactors.md: "To end a bar, give the bills a price of another name or kind ... They are then exact."

PROGRAM is programs/reactors.rs. A price hangs and is barred. Meanwhile a reading is corrected, and then its meter is moved
to another feeder, dated back. After the mend the bill is 6,300, but the new feeder's total and statement say 2,300:
the former cost of 4,000 is taken from the feeder that never had it. --control leaves out the price that hangs."""

from lib import *

HOUR = 3_600_000
T0 = (int(time.time() * 1000) // HOUR - 10) * HOUR
GRAPH = {
    "keys": {it: {"expected": 10, "retain_days": 30} for it in ("meter", "feeder")},
    "sources": [{"name": "spot", "initial": 3}, {"name": "flat", "initial": 7}]
    + [{"name": it, "per": "meter"} for it in ("use", "feeder_of")],
    "reactors": [
        reactor("price", "rounded", ["spot"]),
        reactor("bill", "bill", ["price", "use"], "meter"),
        reactor("group", "group_sum", ["feeder_of", "bill"], "feeder"),
        reactor("hourly", "close", ["group"], "feeder", zone="UTC", period="hour"),
    ],
}


@script(3, GRAPH)
async def test(cluster, is_control):
    node = cluster.nodes[0]

    async def write(source, minute, value, **key):
        await cluster.write({"source": source, "at_ms": T0 + minute * 60_000, "value": value, **key})
        await node.ask("/v1/read?signals=*", timeout=20)

    await write("feeder_of", -60, 0, key=1)
    await write("spot", 0, 3)
    await write("use", 30, 1000, key=1)
    await write("spot", 300, 3 if is_control else -1)
    await write("use", 30, 900, key=1)
    await write("feeder_of", 10, 1, key=1)
    mend = {"rewire": [{"name": "bill", "replace": {"price": "flat"}}]}
    code, answer = await node.ask("/v1/graph", {"edit": mend, "from_ms": T0}, 20)
    if code != 200:
        raise RuntimeError(answer)
    await asyncio.sleep(1)
    values = (await node.ask("/v1/read?signals=bill,group"))[1]["values"]
    rows = (await node.ask(f"/v1/series?signal=hourly&key=1&from_ms={T0}&to_ms={T0 + HOUR}", timeout=20))[1]["rows"]
    got = [values["bill"]["keys"]["1"], values["group"]["keys"]["1"], rows[0]["amount"]]
    is_wrong = any(it != 6300 and not isinstance(it, dict) for it in got)
    return is_wrong, "6300 or an error for the bill, feeder 1 and its statement", got
