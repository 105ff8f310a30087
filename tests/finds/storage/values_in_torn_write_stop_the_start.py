#!/usr/bin/env python3
"""After a torn write, a start searches the torn bytes for records, and takes a client's values for one. No node starts again.

Needs Linux and Python 3.9. Three nodes with default settings. One batch has integers from 0 to 255, twelve of which spell a record's
header with a right checksum. A limit on the size of files ends each node in the middle of writing it, as a power cut would.
The nodes then start without that limit. With --control one of the twelve values is another.
With --from-0.2.0 that release (WAVEFRONT_0_2_0) tears the write, and the header names its format.
"""

# Also: --from-0.2.0
import resource

from lib import *


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def end_of(path):
    data, at = open(path, "rb").read(), 0
    while data[at : at + 3] == b"\xf7WF":
        at += 12 + int.from_bytes(data[at + 4 : at + 8], "little")
    return at


def test(control):
    program, is_old = os.path.abspath(sys.argv[1]), "--from-0.2.0" in sys.argv
    sys.argv[1] = os.environ["WAVEFRONT_0_2_0"] if is_old else program
    c = Cluster(3)
    c.program = program
    c.write("w", 1, [{"source": "acc", "value": 1000}])
    header = b"\xf7WF" + bytes([2 if is_old else 9]) + bytes(4)
    values = list(header + (crc32c(header) ^ control).to_bytes(4, "little")) + [n % 256 for n in range(90000)]
    for i in c.members:
        resource.prlimit(c.procs[i].pid, resource.RLIMIT_CORE, (0, 0))
        resource.prlimit(c.procs[i].pid, resource.RLIMIT_FSIZE, (end_of(c.segments(i)[-1]) + 50000,) * 2)
    batch = [{"source": "acc", "value": value} for value in values]
    log("the batch got", c.request(0, "POST", "/v1/write", {"writer": "w", "seq": 2, "updates": batch}))
    sleep(1)
    c.kill(*c.members)
    for i in c.members:
        c.start(i)
    for _ in range(10 * is_old):
        if c.ready(c.members, 1) is not None:
            break
        if (stall := c.request(0, "GET", "/v1/status")[1].get("stall", {})).get("remedy") == "accept_loss":
            return f"expected: all start. Got: {stall}"
    if c.ready(c.members, 15) is None:
        return f"expected: all start. Got: exit statuses {[c.procs[i].poll() for i in c.members]}, and {c.tail(0).splitlines()[-1]!r}"
    c.write("w", 2, batch)
    got = c.request(0, "GET", "/v1/read?signals=acc")[1]["values"]["acc"]
    return got != 1000 + sum(values) and f"expected {1000 + sum(values)}, got {got}"


main(test)
