#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# A kind with the output Keyed<Dues> is migrated to one with Keyed<Cents>. The program has a migration of the state, and
# a type_migration from Dues to Cents. In the control the output is plain Dues and then Cents.
from lib import *


def test():
    kind = "account" if CONTROL else "accounts"
    c = Cluster([source("meter", merge="sum")], [reactor("owed", kind, ["meter"])])
    c.write(("meter", 5, 7), ("meter", 6, 8))
    print("the migration:", c.must_edit(reactors=[reactor("owed", kind + "_v2", ["meter"])])["plan"])
    c.write(("meter", 1, 8))
    expected = {"cents": 1200} if CONTROL else {"keys": {"7": {"cents": 500}, "8": {"cents": 700}}}
    return judge("the value after the migration", expected, c.read("owed")["owed"])


main(test)
