#!/usr/bin/env python3
"""Two NEM12 files of two sites, imported with the manual's flags, both become key 0. Needs only Python.

The control adds --hash-keys.
"""

from lib import *


def nem12(site, value):
    return f"100,NEM12,202612020000,A,B\n200,{site},E1,1,E1,N1,1,WH,30,\n300,20261201,{','.join([str(value)] * 48)},A,,,20261202000000,\n900\n"


with node():
    runs = [
        command(
            "import",
            file(f"{site}.csv", nem12(site, value)),
            "--unit",
            "Wh",
            "--map",
            "*/E1=m",
            *["--hash-keys"] * CONTROL,
        )
        for site, value in (("SITE000001", 10), ("SITE000002", 1))
    ]
    total = call("/v1/read?signals=total")["values"]["total"]
expected = sum(48 * value for run, value in zip(runs, (10, 1)) if not run.returncode)
print(f"exits {[run.returncode for run in runs]}; expected a total of {expected}, got {total}")
sys.exit(total != expected)
