#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# The graph has a `register` for each of 200,000 meters. An edit adds one `total` of them all. A writer of another
# source must still get a receipt every 5 s, and then see it in a read. The control adds a `sum` of the same inputs.
import threading

from lib import *

METERS = int(os.environ.get("METERS", 200_000))


def test() -> int:
    sources = [source("x", merge="sum"), *(source(f"m/{i}") for i in range(METERS))]
    registers = [reactor(f"u/{i}", "register", [f"m/{i}"]) for i in range(METERS)]
    c, waits, stop = Cluster(sources, [reactor("seen", "total", ["x"]), *registers]), [], threading.Event()

    def probe():
        while not stop.wait(0.05):
            start = time.monotonic()
            c.write(("x", 1))
            saved = time.monotonic()
            c.read("seen")
            waits.append((saved - start, time.monotonic() - saved))

    (thread := threading.Thread(target=probe, daemon=True)).start()
    time.sleep(2)
    c.must_edit(reactors=[reactor("all", "sum" if CONTROL else "total", [it["name"] for it in registers])])
    edited = time.monotonic()
    c.read("all", seconds=60)
    shown = time.monotonic() - edited
    time.sleep(1)
    stop.set()
    thread.join()
    write, read = map(max, zip(*waits))
    print(f"longest write {write:.1f} s, longest read {read:.1f} s; the edit's wave could be read after {shown:.1f} s")
    return judge("no wait of over 5 s", True, max(write, read, shown) <= 5)


main(test)
