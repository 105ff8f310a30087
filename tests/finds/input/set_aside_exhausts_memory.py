"""One `GET /v1/set-aside` with many patterns, by a token that may only write one source, takes gigabytes of a node.

Needs Python 3 and 2 GB of memory. A node that passes 1,500 MB is killed by this script.
The control sends one pattern.
"""

from lib import *

GRAPH = {"sources": [{"name": f"tx/{i}"} for i in range(40_000)]}
with Cluster(GRAPH, tls=True, cap_mb=1500) as c:
    token = c.new_token("gateway-7", "--write", "tx/7")
    time.sleep(2)
    patterns, before, began = 1 if CONTROL else 30_000, c.rss_mb(0), time.time()
    code, _ = c.call("/v1/set-aside?signals=" + ",".join(["*"] * patterns), token=token, timeout=60)
    took = time.time() - began
    expected = 200 if CONTROL else 400
    print(f"expected {expected} at once for {patterns} patterns, and the node's memory near its {before} MB")
    print(
        f"got      {code or 'no answer'} after {took:.1f} s, and {c.peak_mb[0]} MB{', where it was killed' if c.capped else ''}"
    )
    sys.exit(int(code != expected or c.peak_mb[0] > before + 300))
