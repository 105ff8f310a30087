"""Promise (guarantees.md, `history` and `in-order`; changes.md, "What clients see"): a sink that resumes gets every wave, and
a past wave can be read. "Each wave has the graph of its time. A resuming sink may name removed signals."
PROGRAM is reactors.rs.
Trigger: a sink has `keys=7` and selects a keyed reactor of a user's kind and the sum of all its keys. While the sink is away,
an edit removes that sum. The control leaves `keys` out."""

from lib import CONTROL, Cluster, judge, main, reactor, source


def test():
    reactors = [reactor("own", "ratchet", ["load"], "meter"), reactor("all", "group_sum", ["own"])]
    c = Cluster([source("load", per="meter")], reactors, keys={"meter": {"expected": 100, "retain_days": 40}})
    query = "signals=*" + ("" if CONTROL else "&keys=7")
    first, second = (c.write(("load", value, 7))["wave"] for value in (1, 2))
    c.must_edit(remove=["all"], drop_state=["all"])
    last = c.write(("load", 3, 7))["wave"]

    def resume(i):
        values = []
        for frame in c.frames(i, f"{query}&after={first}"):
            if "wave" not in frame:
                print(f"the sink of n{i}:", frame)
                break
            values += frame["values"].get("own", {}).get("changed", {}).values()
            if frame["wave"] >= last:
                break
        return values

    got = [resume(0)]
    c.kill(*c.process)
    for i in c.process:
        c.start(i)
    c.ready()
    got.append(resume(1))
    code, answer = c.firm("GET", f"/v1/read?{query}&wave={second}")
    print("a past read:", code, answer)
    return judge(
        "key 7 in a resumed sink, the same after a restart, and a past read", [[2, 3], [2, 3], 200], [*got, code]
    )


main(test)
