"""One request that is refused makes its node take many times its size in memory: a value of 16 MB over HTTP.

With --grpc it is a message of 4 MB, with 2 million empty batches, and needs grpcio. The control's request is a hundredth of that.
"""

# Also: --grpc
import grpc
from lib import *

SHARE, GROWTH_MB_MAX = 100 if CONTROL else 1, 150


def peak_mb(c: Cluster) -> int:
    return int(Path(f"/proc/{c.procs[0].pid}/status").read_text().partition("VmHWM:")[2].split()[0]) >> 10


with Cluster({"sources": [{"name": "m"}]}, nodes=1) as c:
    before = peak_mb(c)
    if "--grpc" in sys.argv:
        with grpc.insecure_channel(f"127.0.0.1:{c.http[0]}") as channel:
            answers = channel.stream_stream("/wavefront.v1.Wavefront/Write")(iter([b"\x0a\x00" * (2_000_000 // SHARE)]))
            try:
                next(answers)
            except grpc.RpcError as error:
                print(error.code())
    else:
        batch = {"writer": "w", "seq": 1, "updates": [{"source": "m", "value": [0] * (8_000_000 // SHARE)}]}
        status, answer = c.call("/v1/write", batch, timeout=60)
        if status != 400 or "over the limit" not in answer["message"]:
            cannot_run(answer)
    growth = peak_mb(c) - before
    print(f"expected it to grow by under {GROWTH_MB_MAX} MB, got {growth}")
    sys.exit(int(growth >= GROWTH_MB_MAX))
