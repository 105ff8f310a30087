#!/usr/bin/env python3
"""A file has a reading of 900, and further down its correction to 9. An older copy, which ends before that, brings back the 900 without a word.

The control imported the file once before it gained the correction.
With --piped, three different files come through /dev/stdin, and pass for one. Its control gives each a --name.
"""

# Also: --piped
from lib import *

HEAD, OLD, NEW = "source,value,time\n", "m,900,2026-01-01T00:00Z\n", "m,9,2026-01-01T00:00Z\n"

with node():
    if "--piped" in sys.argv:
        for number, rows in enumerate([OLD, NEW, OLD + "m,0,2026-01-01T01:00Z\n"]):
            words = [PROGRAM, "import", "/dev/stdin", "--dir", TOP / "c", *(["--name", f"f{number}"] * CONTROL)]
            done = subprocess.run(words, input=HEAD + rows, capture_output=True, text=True, check=number < 2)
    else:
        for name, rows in [("a.csv", OLD)] * CONTROL + [("a.csv", OLD + NEW), ("a-monday.csv", OLD)]:
            done = command("import", file(name, HEAD + rows))
    total = call("/v1/read?signals=total")["values"]["total"]
print(f"expected 9, got {total}; the last run said: {done.stdout}{done.stderr}")
sys.exit(total != 9 or done.returncode != 1 or "line 2: conflict" not in done.stderr)
