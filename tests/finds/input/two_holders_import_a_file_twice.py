"""Two holders import one file of rows without times, and each row counts twice. The control uses two tokens of one holder."""

from lib import *

with Cluster({"sources": [{"name": "sold", "merge": "sum"}]}, nodes=1, tls=True) as c:
    tokens = [c.new_token(holder, "--write", "sold") for holder in ("day", "day" if CONTROL else "night")]
    (c.top / "sales.csv").write_text("source,value\nsold,5\n")
    for token in tokens:
        while c.call("/v1/status", token=token)[0] == 401:
            time.sleep(0.1)
        words = ["import", c.top / "sales.csv", "--http", f"localhost:{c.http[0]}", "--ca", c.top / "keys/ca.pem"]
        done = subprocess.run([PROGRAM, *words], env={**os.environ, "WAVEFRONT_TOKEN": token})
        if done.returncode and token == tokens[0]:
            cannot_run("the first import failed")
    sold = c.call("/v1/read?signals=sold")[1]["values"]["sold"]
    print(f"expected 5, got {sold}")
    sys.exit(int(sold != 5))
