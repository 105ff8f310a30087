#!/usr/bin/env python3
"""An export lists one meter after another. A third meter is added at its end, and it is imported again.
A reading is then corrected by hand. The next export has only gained a later reading for each meter, yet it undoes the correction.

With --control the third meter is there from the start.
"""

from lib import *


def export(meters, hours):
    rows = [
        f"m,{key},{900 if (key, hour) == (1, 1) else 1},2026-01-01T0{hour}:00Z\n" for key in meters for hour in hours
    ]
    done = command("import", file("a.csv", "source,key,value,time\n" + "".join(rows)))
    done.check_returncode()
    print(done.stdout.strip())


with node():
    export([1, 2, 3] if CONTROL else [1, 2], [1, 2])
    export([1, 2, 3], [1, 2])
    command("write", "m", 9, "--key", 1, "--at", "2026-01-01T01:00:00Z").check_returncode()
    export([1, 2, 3], [1, 2, 3])
    total = call("/v1/read?signals=total")["values"]["total"]
print(f"expected 17, got {total}")
sys.exit(total != 17)
