"""guarantees.md: some write is acknowledged every 5 s. PROGRAM is programs/reactors.rs. An edit adds ten sound reactors whose
start takes 300 ms each. The leader runs each twice while it holds the waves. --control adds five."""

from lib import *


@script(3, {"sources": [{"name": "x", "initial": 1300}, {"name": "y"}]})
async def test(cluster, is_control):
    service, began = Service(cluster, signals="y", source="y"), now()
    added = [reactor(f"u{n}", "unruly", ["x"], salt=0) for n in range(5 if is_control else 10)]
    code, answer = await cluster.nodes[1].ask("/v1/graph", {"edit": {"reactors": added}}, 60)
    if code != 200:
        raise RuntimeError(answer)
    await asyncio.sleep(1)
    service.stop()
    pause = service.longest_without_write(began, now())
    return pause > 5, "a write every 5 s", f"none for {pause:.1f} s"
