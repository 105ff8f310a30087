#!/usr/bin/env python3
"""Three here-documents go to /dev/stdin: readings, a correction, and the readings again. Over 64 KiB bash gives an unlinked
file and not a pipe. All then pass for one file, and the third undoes the correction.

The control's are short, so they come through pipes.
"""

from lib import *

FILL = 10 if CONTROL else 3000


def send(value, first):
    rows = "".join(f"m,{key},0,2026-01-01T00:00Z\n" for key in range(first, first + FILL))
    text = f"source,key,value,time\nm,0,{value},2026-01-01T00:00Z\n{rows}"
    script = file("run.sh", f'"$1" import /dev/stdin --dir "$2" <<END\n{text}END\n')
    done = subprocess.run(["bash", script, PROGRAM, TOP / "c"], capture_output=True, text=True, timeout=60)
    total = call("/v1/read?signals=total")["values"]["total"]
    print("exit", done.returncode, done.stdout, done.stderr, "total", total)
    return total


with node():
    totals = [send(900, 1), send(9, 10_000), send(900, 20_000)]
print(f"expected [900, 9, 9], got {totals}")
sys.exit(totals != [900, 9, 9])
