"""Two holders each import an `export.csv` of their own: different meters, different first rows. Both have one equal dated row for a `sum`
source, a daily fee, at their end. The second is refused, as "its first rows were imported", and none of its readings count.
The fee may be one event or two, so the refusal must name its line, and --all-new must import all.
The control gives the second file another fee.
"""

from lib import *

graph = {
    "sources": [{"name": "fees", "merge": "sum"}, {"name": "m", "merge": "sum_by_key"}],
    "reactors": [{"name": "total", "kind": "total", "inputs": ["m"]}],
}
with Cluster(graph, nodes=1, tls=True) as c:
    for key, holder in (1, "north"), (2, "south"):
        token = c.new_token(holder, "--write", "fees", "--write", "m")
        while c.call("/v1/status", token=token)[0] == 401:
            time.sleep(0.1)
        rows = "".join(f"m,{key},{key},{1767225600 + 900 * n}\n" for n in range(96))
        (c.top / "export.csv").write_text(
            f"source,key,value,time\n{rows}fees,0,{4 + key if CONTROL else 5},1767312000\n"
        )
        words = ["import", c.top / "export.csv", "--http", f"localhost:{c.http[0]}", "--ca", c.top / "keys/ca.pem"]
        env = {**os.environ, "WAVEFRONT_TOKEN": token}
        done = subprocess.run([PROGRAM, *words], env=env, stderr=subprocess.PIPE, text=True)
        if "line 98 was imported before, or an equal event was" in done.stderr and not CONTROL:
            subprocess.run([PROGRAM, *words, "--all-new"], env=env)
        if done.returncode and holder == "north":
            cannot_run("the first import failed")
    got = c.call("/v1/read?signals=total,fees")[1]["values"]
    expected = {"total": 288, "fees": 11 if CONTROL else 10}
    print(f"expected {expected}, got {got}")
    sys.exit(int(got != expected))
