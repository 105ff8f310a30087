#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# A Table of 10 million rows (85 MB) is migrated row by row, from euros to cents. The control has 100,000 rows.
from lib import *


def test():
    c = Cluster([source("more", merge="sum")], [reactor("rows", "rows", ["more"])])
    for _ in range(1 if CONTROL else 100):
        c.write(("more", 100_000))
        before = c.read("rows")
    time.sleep(3)
    for _ in range(3):
        code, answer = c.edit(reactors=[reactor("rows", "rows_v2", ["more"])])
        print(code, answer.get("plan") or answer)
        if code == 200:
            break
    return judge("the answer to the migration, and the value", (200, before), (code, c.read("rows")))


main(test)
