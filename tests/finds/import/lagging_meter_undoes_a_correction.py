#!/usr/bin/env python3
"""An export lists one meter after another. When it was made, the first meter's reading of the last hour had not come yet.
A reading is corrected by hand. The next export has only gained later readings for each meter, yet it undoes the correction.

Such a file is sent whole, so the corrected row is a conflict. With --control it is the last meter that lags.
"""

from lib import *


def export(*last_hours):
    rows = [
        f"m,{key},{900 if (key, hour) == (1, 1) else 1},2026-01-01T0{hour}:00Z\n"
        for key, last in enumerate(last_hours, 1)
        for hour in range(1, last + 1)
    ]
    return has_conflict(file("a.csv", "source,key,value,time\n" + "".join(rows)))


with node():
    export(*((3, 2) if CONTROL else (2, 3)))
    command("write", "m", 9, "--key", 1, "--at", "2026-01-01T01:00:00Z").check_returncode()
    is_named = export(4, 4)
    total = call("/v1/read?signals=total")["values"]["total"]
print(f"expected 16, got {total}")
sys.exit(total != 16 or is_named == CONTROL)
