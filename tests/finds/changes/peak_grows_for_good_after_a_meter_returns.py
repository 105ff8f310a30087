#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# 50 meters have one dated reading each, as from an import, and then send undated updates. They leave their `register` and come back.
# A `peak` without `ms` reads it. Its state must stop growing, as the register's does. In the control they do not leave.
import re
import urllib.request

from lib import *

KEYS = range(50)


def test() -> int:
    of = lambda has: reactor("used", "register", ["other", *["m"] * has])
    # They bring the register's room down to its least.
    others = [reactor(f"p{n}", "sum", ["other"]) for n in range(8000)]
    sources = [source("other"), source("m", merge="sum_by_key")]
    c = Cluster(sources, [of(1), reactor("peak", "peak", ["used"], empty=0), *others], nodes=1)
    c.write(*[("m", 1000, key, int(time.time() * 1000) - 3_600_000) for key in KEYS])
    for has in () if CONTROL else (0, 1):
        c.must_edit(reactors=[of(has)])

    def size() -> int:
        c.write(("m", 0, 99))
        text = urllib.request.urlopen(f"http://127.0.0.1:{c.http[0]}/metrics").read().decode()
        return int((re.findall(r'signal="peak"} (\d+)', text) or [0])[0])

    sizes = []
    for first in (0, 10_000):
        for n in range(first, first + 10_000):
            c.write(*[("m", 1100 + 100 * n + random.randrange(99), key) for key in KEYS])
        time.sleep(12)
        sizes.append(until(size, 40, "the size of the peak"))
    print("bytes after 10,000 and 20,000 updates of each meter:", sizes)
    return judge("the peak has stopped growing", True, sizes[1] < 1.3 * sizes[0])


main(test)
