"""On a graph of 40,000 meters with zero-padded numbers, a few reads with 3,000 patterns like `*0*a*b*c*a*b*c*a*b*` take a node's side threads
for many seconds, though they are refused in the end. Others' large writes to that node wait for them.

--control gives the reads 3,000 patterns like `x/N/*`.
"""

import contextlib
import itertools
import threading
import time

from lib import CONTROL, Cluster, call, run

NAMES = [f"m/{number:012}/wh" for number in range(40_000)]


def main():
    codes = itertools.islice(itertools.product("abc", repeat=8), 0, 6000, 2)
    patterns = [f"x/{n}/*" if CONTROL else "*0*" + "*".join(code) + "*" for n, code in enumerate(codes)]
    with Cluster({"sources": [{"name": name} for name in NAMES]}) as cluster:
        node = cluster.http[1]

        def read():
            with contextlib.suppress(OSError):
                began = time.time()
                code = call(node, "/v1/read?signals=" + ",".join(patterns), timeout=50)[0]
                print(f"  a read got {code} after {time.time() - began:.1f} s")

        readers = [threading.Thread(target=read) for _ in range(4)]
        for reader in readers:
            reader.start()
        time.sleep(0.5)
        waits = {}

        def timed(what, *request):
            began = time.time()
            with contextlib.suppress(TimeoutError):
                assert call(node, *request, timeout=50)[0] == 200
            waits[what] = round(time.time() - began, 2)

        batch = {"writer": "w", "seq": 1, "updates": [{"source": name, "value": 1} for name in NAMES[:8000]]}
        others = [("write", "/v1/write", batch), ("read", "/v1/read?signals=m/00000000001*")]
        others = [threading.Thread(target=timed, args=other) for other in others]
        for other in others:
            other.start()
        for thread in others + readers:
            thread.join()
        print(f"others waited, in seconds: {waits}")
        return "within 2 s", "within 2 s" if max(waits.values()) <= 2 else f"after {max(waits.values())} s"


run(main)
