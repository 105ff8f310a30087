"""An import is killed after one of its rows was set aside. Then a gateway with a wrong clock has 1,000 readings of that source
set aside. The repeated import succeeds, though its row does not count. The control does not kill the import."""

import urllib.request

from lib import *

GRAPH = {
    "sources": [{"name": "m", "merge": "sum_by_key", "remember": 2000}],
    "reactors": [{"name": "used", "kind": "total", "inputs": ["m"]}],
}
START, HEAD = 1_767_225_600_000, "source,key,value,at_ms\n"
rows = lambda key, steps: "".join(f"m,{key},1,{START + 900_000 * step}\n" for step in steps)

with cluster(GRAPH):
    must("import", file("earlier.csv", HEAD + rows(1, range(1, 4000))))
    sheet = file("late.csv", HEAD + rows(1, [0]) + rows(2, range(1, 1500)))
    first = subprocess.Popen(
        [PROGRAM, "import", sheet, "--play", "--dir", DIR], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
    )
    first.stderr.readline()
    if not CONTROL:
        first.kill()
    first.communicate()
    ahead = [
        {"source": "m", "key": 100 + n, "value": 1, "at_ms": int(time.time() * 1000) + 3_600_000} for n in range(1000)
    ]
    body = json.dumps({"writer": "gateway", "seq": 1, "updates": ahead}).encode()
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        f"http://{nodes()[0]['http']}/v1/write", body, timeout=10
    )
    again = command("import", sheet, "--play")
    missing = 3999 + 1500 - value("used")
verdict(
    missing > 0 and again.returncode == 0,
    f"{missing} row does not count; the runs ended with {first.returncode} and {again.returncode}: {again.stdout.strip()}",
)
