#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# A migration turns a reactor with the value 5 into one with a keyed output. A sink that follows it must then hold what
# a read gives. The control has another reactor in between, so that the keyed one starts afresh.
from lib import *


def test():
    c = Cluster([source("meter")], [reactor("r", "ratchet", ["meter"])])
    c.write(("meter", 5))
    if CONTROL:
        c.must_edit(reactors=[reactor("r", "count", ["meter"])], drop_state=["r"])
    print(c.must_edit(reactors=[reactor("r", "book", ["meter"])], drop_state=["r"])["plan"])
    seen, held = c.must("GET", "/v1/read?signals=r"), None
    for frame in c.frames(0, "signals=r&after=0&empty=true"):
        held = frame["values"].get("r", held)
        if frame["wave"] == seen["wave"]:
            return judge(f"what the sink holds at wave {seen['wave']}", seen["values"]["r"], held)
    raise CannotRun("the stream ended")


main(test)
