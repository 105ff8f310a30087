"""One holder imports 40 dated sales. The file gains two at its end, one of them a little late, and another holder imports it under the same name.
The manual says that it is refused, as it "is dated and begins with all that one imported under its name". All 40 counted twice.
In the control the new rows are in order of time.
"""

from lib import *

rows = [1767225600 + 10 * n for n in range(40)]
with Cluster({"sources": [{"name": "sold", "merge": "sum"}]}, nodes=1, tls=True) as c:
    for holder in "day", "night":
        token = c.new_token(holder, "--write", "sold")
        while c.call("/v1/status", token=token)[0] == 401:
            time.sleep(0.1)
        (c.top / "sales.csv").write_text("source,value,time\n" + "".join(f"sold,1,{at}\n" for at in rows))
        words = ["import", c.top / "sales.csv", "--http", f"localhost:{c.http[0]}", "--ca", c.top / "keys/ca.pem"]
        done = subprocess.run([PROGRAM, *words], env={**os.environ, "WAVEFRONT_TOKEN": token})
        if done.returncode and holder == "day":
            cannot_run("the first import failed")
        rows += [rows[-1] + (1 if CONTROL else -1), rows[-1] + 10]
    sold = c.call("/v1/read?signals=sold")[1]["values"]["sold"]
    expected = 40 if done.returncode else 42
    print(f"expected {expected}, got {sold}")
    sys.exit(int(sold != expected))
