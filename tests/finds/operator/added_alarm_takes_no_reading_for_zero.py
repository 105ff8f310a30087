"""An edit adds a low-voltage alarm on a source that has no `initial` and was never written, and the alarm is on.

Usage: added_alarm_takes_no_reading_for_zero.py PROGRAM [--control]. The control adds the source in the same edit, which is refused.
With --behind-state the alarm reads the sum of that source and a `total`.
"""

# Also: --behind-state
from lib import *

ALARM = {"name": "alarm", "kind": "threshold", "inputs": ["volts"], "params": {"on_below": 207, "off_above": 215}}


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program, 1).found({"sources": [{"name": "other" if control else "volts"}]})
    edit = {"sources": [{"name": "volts"}] if control else [], "reactors": [ALARM]}
    if "--behind-state" in sys.argv:
        count = {"name": "count", "kind": "total", "inputs": ["volts"]}
        both = {"name": "both", "kind": "sum", "inputs": ["volts", "count"]}
        edit["reactors"] = [count, both, ALARM | {"inputs": ["both"]}]
    code, _ = cluster.ask("POST", "/v1/graph", {"edit": edit})
    if code == 200 and cluster.read("alarm")["alarm"] is True:
        return "nothing was ever written; expected a refusal, got an alarm that is on"
    if control:
        return None
    cluster.write("gw", 1, {"source": "volts", "value": 230})
    code, answer = cluster.ask("POST", "/v1/graph", {"edit": edit})
    if code != 200 or cluster.read("alarm")["alarm"] is not False:
        return f"after a reading, expected the alarm to be added and off, got {code} {answer}"
    return None


main(test)
