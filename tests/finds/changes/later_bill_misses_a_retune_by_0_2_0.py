#!/usr/bin/env python3
# Needs the standard program, WAVEFRONT_0_2_0, and the `lib` of tests/finds/changes. Usage: SCRIPT PROGRAM [--control]
# 0.2.0 retunes a tariff from 10 to 30. After the upgrade a bill is added, and gets a reading from before the retune.
# It must cost 10 or be unknown. The control runs PROGRAM all the time.
from lib import *


def test() -> int:
    program, tariff = (
        os.path.abspath(sys.argv[1]),
        lambda price: reactor("price", "tariff", [], zone="UTC", price=price),
    )
    sys.argv[1] = program if CONTROL else os.environ["WAVEFRONT_0_2_0"]
    c = Cluster([source("meter"), source("other")], [tariff(10), reactor("old", "bill", ["price", "meter"])])
    c.write(("other", 1))
    time.sleep(0.2)
    at_ms = int(time.time() * 1000)
    time.sleep(0.2)
    c.must_edit(reactors=[tariff(30)])
    c.write(("other", 2))
    c.kill(0, 1, 2)
    c.program = program
    for i in range(3):
        c.start(i)
    c.ready()
    time.sleep(2)
    c.must_edit(reactors=[reactor("new", "bill", ["price", "meter"])])
    c.write(("meter", 1, 0, at_ms))
    print(shown := c.read("old,new"))
    return judge("a right or unknown bill", 10, 10 if "unknown" in str(shown["new"]) else shown["new"])


main(test)
