#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# An edit without drop_state removes (1) a reactor whose only field has skip_serializing_if, and (2) a keyed reactor
# without fields, whose keys the cluster keeps. Both must be refused. The control has a plain field and a table instead.
from lib import *


def test():
    kinds = (
        {"highest": "ratchet", "meters": "book"} if CONTROL else {"highest": "sparse_ratchet", "meters": "overloaded"}
    )
    reactors = [reactor(name, kind, ["load"]) for name, kind in kinds.items()]
    c, bugs = Cluster([source("load")], reactors), 0
    c.write(("load", 9500, 7))
    c.write(("load", 300, 8))
    for spec in reactors:
        name = spec["name"]
        before = c.read(name)
        code, answer = c.edit(remove=[name])
        print(f"removing {name} ({spec['kind']}) without drop_state:", code, answer.get("plan") or answer)
        c.must_edit(reactors=[spec])
        bugs += judge("the answer, and the value once it is in the graph again", (400, before), (code, c.read(name)))
    return bugs


main(test)
