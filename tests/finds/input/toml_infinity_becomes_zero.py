"""In a TOML graph, `inf` and `nan` are not refused. They are read as if the field were left out.

Needs Python 3. A limit that starts at `inf` starts at 0, so the first reading raises the alarm.
The control writes 1e300 in its place.
"""

from lib import *

TOML = """
sources = [{ name = "load", type = "float" }, { name = "limit", type = "float", initial = %s }]
reactors = [
  { name = "over", kind = "linear", inputs = ["load", "limit"], params = { weights = [1, -1] } },
  { name = "alarm", kind = "threshold", inputs = ["over"], params = { on_above = 0.5, off_below = 0.0 } },
]
""" % ("1e300" if CONTROL else "inf")

with Cluster({"sources": [{"name": "load", "type": "float"}]}, nodes=1) as c:
    code, _ = c.call("/v1/graph", {"graph": TOML})
    c.write("w", 1, [{"source": "load", "value": 3.0}])
    values = c.call("/v1/read?signals=*")[1]["values"]
    print("expected 200 and no alarm" if CONTROL else "expected 400, since infinity is refused")
    print(f"got      {code} and {values}")
    sys.exit(int(code != (200 if CONTROL else 400) or values.get("alarm") is True))
