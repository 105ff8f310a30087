"""Two holders import one file of dated events at the same time. They take no turns, so both succeed and each row counts twice.
In the control one runs after the other, and the second is refused.
"""

from lib import *

with Cluster({"sources": [{"name": "sold", "merge": "sum"}]}, nodes=1, tls=True) as c:
    tokens = [c.new_token(holder, "--write", "sold") for holder in ("day", "night")]
    while any(c.call("/v1/status", token=token)[0] == 401 for token in tokens):
        time.sleep(0.1)
    for n in range(1, 21):
        path, runs = c.top / f"sales{n}.csv", []
        path.write_text("source,value,time\n" + "".join(f"sold,1,{1767225600 + n * 5000 + it}\n" for it in range(2000)))
        words = ["import", path, "--http", f"localhost:{c.http[0]}", "--ca", c.top / "keys/ca.pem"]
        for token in tokens:
            runs.append(subprocess.Popen([PROGRAM, *words], env={**os.environ, "WAVEFRONT_TOKEN": token}))
            CONTROL and runs[-1].wait()
        if 0 not in [run.wait() for run in runs]:
            cannot_run("both imports failed")
        if (sold := c.call("/v1/read?signals=sold")[1]["values"]["sold"]) != n * 2000:
            break
    print(f"expected {n * 2000}, got {sold}")
    sys.exit(int(sold != n * 2000))
