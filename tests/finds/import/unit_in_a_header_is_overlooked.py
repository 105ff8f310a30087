#!/usr/bin/env python3
"""With --unit Wh, kWh count as Wh unless the unit ends the column's name. One that cannot be converted counts as Wh too.

A refusal passes. The control has the unit at the end.
"""

from lib import *

NAMES = ["Energy (kWh) import", "kWh used", "Energy/kWh", "Energy ( kWh )", "Verbrauch [kWh]*", "Gas (therm)"]
shows = False
with node(graph=METERS):
    for key, name in enumerate(["Energy (kWh)", "used kWh"] if CONTROL else NAMES):
        text = f"meter,time,{name}\n{key},{DAY}T00:00Z,2\n"
        done = imports(f"{key}.csv", text, "--column", f"{name}=value", "--unit", "Wh")
        lines = command("series", "used", "--key", key, "--from", "400h ago", "--json").stdout.splitlines()
        got = [row[1] for line in lines for row in json.loads(line)["rows"]]
        if got != ([] if done.returncode else [2000]):
            shows = True
            print(f"2 under {name!r} is saved as {got} Wh")
sys.exit(shows)
