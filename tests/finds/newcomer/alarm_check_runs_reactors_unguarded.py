"""An edit whose new reactor hangs as it starts, upstream of a `threshold`, is never answered, and leaves threads that spin for good.
Needs checks/program. The control gives the new source an `initial`, so that the alarm is not checked."""

from lib import *

EDIT = {
    "sources": [{"name": "tx", **({"initial": 0} if CONTROL else {})}],
    "reactors": [
        {"name": "headroom", "kind": "linear", "inputs": ["tx"], "params": {"weights": [-1], "offset": 900}},
        {"name": "forecast", "kind": "stuck", "inputs": ["headroom"]},
        {"name": "alarm", "kind": "threshold", "inputs": ["forecast"], "params": {"on_above": 900, "off_below": 800}},
    ],
}


def cores_busy():
    ticks = lambda: sum(
        sum(map(int, Path(f"/proc/{it['pid']}/stat").read_text().rsplit(")")[1].split()[11:13])) for it in nodes()
    )
    before = ticks()
    time.sleep(2)
    return (ticks() - before) / os.sysconf("SC_CLK_TCK") / 2


with cluster({"sources": [{"name": "m"}]}):
    try:
        answer = command("edit", file("edit.json", EDIT), timeout=15).stderr.strip()
    except subprocess.TimeoutExpired:
        answer = None
    time.sleep(3)
    busy = cores_busy()
verdict(
    answer is None,
    f"expected a refusal in about a second, got {answer or 'nothing in 15 s'!r}; the idle nodes then keep {busy:.1f} cores busy",
)
