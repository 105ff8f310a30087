#!/usr/bin/env python3
# Needs the standard program, and the lib of tests/finds/changes. Usage: SCRIPT PROGRAM [--control] [--added]
# One edit gives the price of 10,000 bills a source that has 41 days of quarter hours. In the control it has one day.
# Outputs must follow writes within 2 s, and some write be saved every 5 s. With --added the edit adds the bills.
import threading

from lib import *

METERS, READINGS, STEP_MS = [f"m/{n}" for n in range(10_000)], 96 if CONTROL else 4000, 900_000
ADDED = "--added" in sys.argv


def test() -> int:
    price = lambda name: [reactor("price", "linear", [name], weights=[2])]
    bills = [reactor(f"{it}/bill", "bill", ["price", it]) for it in METERS]
    first, edit = (price("spot"), bills) if ADDED else (price("fixed") + bills, price("spot"))
    c = Cluster([source(it) for it in ("fixed", "spot", "load", *METERS)], [*first, reactor("alarm", "max", ["load"])])
    start = int(time.time() * 1000) - (READINGS + 5) * STEP_MS
    c.write(*[("spot", n * 37 % 1000, 0, start + n * STEP_MS) for n in range(READINGS)])
    c.must_edit(sources=[source("spare")])
    time.sleep(1)
    editor = threading.Thread(target=lambda: c.must_edit(reactors=edit))
    editor.start()
    end, acks, outputs = time.monotonic() + 4, [], []
    while time.monotonic() < end or editor.is_alive():
        sent = time.monotonic()
        c.write(("load", len(acks)))
        acks.append((saved := time.monotonic()) - sent)
        c.read("alarm")
        outputs.append(time.monotonic() - saved)
        time.sleep(0.02)
    print(f"longest wait for a receipt {max(acks):.2f} s, and from a receipt to its output {max(outputs):.2f} s")
    return judge("receipts within 5 s, outputs within 2 s", (True, True), (max(acks) < 5, max(outputs) < 2))


main(test)
