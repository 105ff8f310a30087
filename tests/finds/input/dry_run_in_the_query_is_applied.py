"""`POST /v1/graph?dry_run=true` is not refused as an unknown query parameter. The change is made, and state is dropped.

Needs Python 3. The control puts `dry_run` in the body, where it belongs.
"""

from lib import *

with Cluster(
    {"sources": [{"name": "m"}], "reactors": [{"name": "used", "kind": "total", "inputs": ["m"]}]}, nodes=1
) as c:
    c.write("w", 1, [{"source": "m", "value": 5}])
    change = {"edit": {"remove": ["used"]}, "drop_state": ["used"]}
    code, _ = c.call("/v1/graph", {**change, "dry_run": True}) if CONTROL else c.call("/v1/graph?dry_run=true", change)
    left = c.call("/v1/read?signals=*")[1]["values"]
    others = (
        {}
        if CONTROL
        else {
            path: c.call(path + "?misspelt=1", body)[0]
            for path, body in [
                ("/v1/write", {"writer": "w", "seq": 2, "updates": []}),
                ("/v1/sinks/s/commit", {"wave": 1}),
                ("/v1/status", None),
                ("/v1/graph", None),
            ]
        }
    )
    print(f"expected {200 if CONTROL else 400}, `used` still 5, and 400 for an unknown parameter on other routes")
    print(f"got      {code}, {left}, and {others}")
    sys.exit(int(left.get("used") != 5 or any(code != 400 for code in others.values())))
