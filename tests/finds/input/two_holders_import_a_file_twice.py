"""Two holders import one file of rows without times, and each row counts twice. The control uses two tokens of one holder.

With --grown the file gains a row in between. It passes if only that counts, or the second import is refused.
"""

# Also: --grown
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
        if "--grown" in sys.argv:
            (c.top / "sales.csv").write_text("source,value\nsold,5\nsold,2\n")
    sold = c.call("/v1/read?signals=sold")[1]["values"]["sold"]
    expected = 7 if "--grown" in sys.argv and done.returncode == 0 else 5
    print(f"expected {expected}, got {sold}")
    sys.exit(int(sold != expected))
