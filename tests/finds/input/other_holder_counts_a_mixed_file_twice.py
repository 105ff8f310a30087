"""One holder imports a file with an undated level and then 40 dated sales. It gains two sales at its end, and another holder imports it
under the same name. All 40 count twice.
With --sections the file has a meter's dated readings and then the sales, and both parts grow.
In the control it has only the sales.
"""

# Also: --sections
from lib import *

graph = {"sources": [{"name": "sold", "merge": "sum"}, {"name": "m"}]}
with Cluster(graph, nodes=1, tls=True) as c:
    rows = lambda source, count: "".join(f"{source},1,{1767225600 + 10 * n}\n" for n in range(count))
    for holder, count in ("day", 40), ("night", 42):
        token = c.new_token(holder, "--write", "sold", "--write", "m")
        while c.call("/v1/status", token=token)[0] == 401:
            time.sleep(0.1)
        top = "" if CONTROL else rows("m", count - 20) if "--sections" in sys.argv else "m,5,\n"
        (c.top / "sales.csv").write_text("source,value,time\n" + top + rows("sold", count))
        words = ["import", c.top / "sales.csv", "--http", f"localhost:{c.http[0]}", "--ca", c.top / "keys/ca.pem"]
        done = subprocess.run([PROGRAM, *words], env={**os.environ, "WAVEFRONT_TOKEN": token})
        if done.returncode and holder == "day":
            cannot_run("the first import failed")
    sold = c.call("/v1/read?signals=sold")[1]["values"]["sold"]
    expected = 40 if done.returncode else 42
    print(f"expected {expected}, got {sold}")
    sys.exit(int(sold != expected))
