#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# 200,000 meters have 20 quarter hours each. One edit moves them to another `energy`. Outputs must follow writes within 2 s.
# In the control the edit removes the old `energy`, which then hands nothing over. KEYS is the number of meters in each of 1,000 sources.
# Also: KEYS=400
import threading
from concurrent.futures import ThreadPoolExecutor

from lib import *

SOURCES, KEYS, READINGS, STEP_MS = [f"m/{n}" for n in range(1000)], int(os.environ.get("KEYS", 200)), 20, 900_000


def test() -> int:
    of = lambda name, inputs: reactor(name, "energy", ["other", *inputs])
    sources = [source(it, merge="sum_by_key") for it in (*SOURCES, "other")] + [source("load")]
    c = Cluster(sources, [of("a", SOURCES), of("b", []), reactor("alarm", "max", ["load"])])
    start = int(time.time() * 1000) - (READINGS + 9) * STEP_MS
    row = lambda key, n: f'{{"source":"@","key":{key},"value":{1000 + 10 * n},"at_ms":{start + n * STEP_MS}}}'
    rows = ",".join(row(key, n) for n in range(READINGS) for key in range(KEYS))
    body = lambda name: f'{{"writer":"{name}","seq":1,"updates":[{rows.replace("@", name)}]}}'
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda name: c.must("POST", "/v1/write", body(name)), SOURCES))
    c.must_edit(sources=[source("spare")])
    time.sleep(3)
    edit = {"remove": ["a"], "drop_state": ["a"], "reactors": [of("b", SOURCES)]}
    edit = edit if CONTROL else {"reactors": [of("a", []), of("b", SOURCES)]}
    editor = threading.Thread(target=lambda: c.must_edit(**edit))
    editor.start()
    end, acks, outputs = time.monotonic() + 6, [], []
    while time.monotonic() < end or editor.is_alive():
        sent = time.monotonic()
        c.write(("load", len(acks)))
        acks.append((saved := time.monotonic()) - sent)
        c.read("alarm,b")
        outputs.append(time.monotonic() - saved)
        time.sleep(0.02)
    print(f"longest wait for a receipt {max(acks):.2f} s, and from a receipt to its output {max(outputs):.2f} s")
    return judge("outputs within 2 s", True, max(outputs) < 2)


main(test)
