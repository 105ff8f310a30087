#!/usr/bin/env python3
"""A file is imported while its last line is being written, and 81 of 812 counts. The control cuts it between two lines.

The writer closes the file in between, and goes on a moment later.
With --open it keeps it open, as a logger with a buffer does.
With --grown the file was imported before, when it ended with a whole line.
"""

# Also: --open
# Also: --grown
import threading

from lib import *

TEXT = "source,value\nm,1\nm,812\n"
with node(), contextlib.ExitStack() as writer:
    if "--open" in sys.argv:
        writer.enter_context(file("a.csv", "").open("a"))
    if "--grown" in sys.argv:
        command("import", file("a.csv", TEXT[:-6])).check_returncode()
    for text in TEXT[: -6 if CONTROL else -2], TEXT:
        path = file("a.csv", text)
        writing = threading.Timer(1, file, ["a.csv", TEXT])
        if len(sys.argv) == 2:
            writing.start()
        done = command("import", path)
        if writing.is_alive():
            writing.join()
    total = call("/v1/read?signals=total")["values"]["total"]
expected, got = (813, False), (total, "lines 2 to 3 differ" in done.stderr)
print(f"expected {expected}, got {got}")
sys.exit(got != expected)
