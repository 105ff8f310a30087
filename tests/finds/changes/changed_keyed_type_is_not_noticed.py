#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# One node after the other is restarted with a build in which the Custom type `dues` has another field. The type is
# the value of a keyed output. Such a node must halt, and the cluster must go on. In the control it is a plain output.
from lib import *


def test():
    c = Cluster([source("meter", merge="sum")], [reactor("owed", "account" if CONTROL else "accounts", ["meter"])])
    total, halted = 0, []

    def pay():
        nonlocal total
        for _ in range(5):
            total += 10
            c.write(("meter", 10, 7))

    pay()
    for i in range(3):
        c.kill(i)
        c.start(i, RELEASE="2")
        until(lambda: c.process[i].poll() is not None or c.status(i).get("ready"), 30, "the node to halt or be ready")
        time.sleep(1.5)
        if c.process[i].poll() is not None:
            halted.append(i)
            c.start(i)
            c.ready([i])
        pay()
    for i in range(3):  # back to the old build
        c.kill(i)
        c.start(i)
        c.ready([i])
    pay()
    owed = {"euros": total} if CONTROL else {"keys": {"7": {"euros": total}}}
    return judge("the nodes that halted", [0, 1, 2], halted) + judge(
        "the value, with the old build again", owed, c.read("owed")["owed"]
    )


main(test)
