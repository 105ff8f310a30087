#!/usr/bin/env python3
"""With --only, the other header of a joined file passes for a row of an unwanted meter, and its rows are read by the first.

So Wh count as kWh, ends as starts, and a value as a meter. Rows whose meter's cell is left empty to repeat the one above
are dropped too. A refusal passes, as without --only, which is the control.
"""

from lib import *

T = [f"{DAY}T0{hour}:00Z" for hour in range(3)]
FILES = {
    1: (f"meter,time,value (kWh)\n1,{T[0]},2\nmeter,time,value (Wh)\n1,{T[1]},700\n", [2000, 700]),
    2: (f"meter,time,value\n2,{T[0]},5\nvalue,time,meter\n2,{T[1]},77\n6,{T[2]},2\n", [5, 6]),
    3: (f"meter,time,value\n3,{T[0]},5\nmeter;time;value\n3;{T[1]};6\n", [5, 6]),
    4: (f"meter,time,value\n4,{T[0]},5\n,{T[1]},6\n9,{T[0]},7\n,{T[1]},8\n", [5, 6]),
}
shows = False
with node(graph=METERS):
    for key, (text, meant) in FILES.items():
        done = imports(f"{key}.csv", text, "--unit", "Wh", *([] if CONTROL else ["--only", str(key)]))
        lines = command("series", "used", "--key", key, "--from", "400h ago", "--json").stdout.splitlines()
        got = [row[1] for line in lines for row in json.loads(line)["rows"]]
        if got != ([] if done.returncode else meant):
            shows = True
            print(f"meter {key} has {meant} in the file, and {got} in the cluster")
sys.exit(shows)
