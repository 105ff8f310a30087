#!/usr/bin/env python3
"""A file is imported while its last line is being written, and 81 of 812 counts. The control cuts it between two lines."""

from lib import *

TEXT = "source,value\nm,1\nm,812\n"
with node():
    for text in TEXT[: -6 if CONTROL else -2], TEXT:
        command("import", file("a.csv", text))
    total = call("/v1/read?signals=total")["values"]["total"]
print(f"expected 813, got {total}")
sys.exit(total != 813)
