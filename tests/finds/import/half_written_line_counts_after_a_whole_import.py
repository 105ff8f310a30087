#!/usr/bin/env python3
"""An import sees a file end with a line break. The next finds half a line, 81 of 812, and counts it.

By default the half line reads like an earlier last line. With --header the file
had only its header at first, and with --utf16 it is in UTF-16. The control has none of these.
"""

# Also: --header
# Also: --utf16
from lib import *

GRAPH["sources"].append({"name": "e", "merge": "sum"})
HEADER, UTF16 = (flag in sys.argv and not CONTROL for flag in ("--header", "--utf16"))
rows = [] if HEADER else [5, 7 if CONTROL or UTF16 else 81]
text = "source,value\n" + "".join(f"e,{value}\n" for value in rows)

with node():
    for more in "", "e,81", "e,812\n":
        (TOP / "a.csv").write_text(text + more, encoding="utf-16" if UTF16 else "utf-8")
        done = command("import", TOP / "a.csv")
        total = call("/v1/read?signals=e")["values"]["e"]
        print(repr(more), "exit", done.returncode, done.stdout, done.stderr, "sum", total)
print(f"expected {sum(rows) + 812}, got {total}")
sys.exit(total != sum(rows) + 812)
