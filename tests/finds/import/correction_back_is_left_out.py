#!/usr/bin/env python3
"""A newer export has 5, 7 and then 5 for one reading, which stands at 7. It is a conflict, and --all-new replaces the 7.

By default the first two rows are estimates and the third is actual, so it counts at once. Control: all are actual.
--first-estimate: only the first is an estimate, so the actual 5 is new, and counts at once. Control: all are actual.
--grown: a log with 5 is imported, 7 is written by hand, and the log gains 7 and 5. Control: it had the 7 at its first import.
--killed: its import is killed, and repeated from another folder, as on another machine. Control: from the same.
"""

# Also: --first-estimate
# Also: --grown
# Also: --killed
from lib import *

AT = "2026-01-01T00:00:00Z"
GRAPH["sources"].append({"name": "other"})


def load(name, values, estimates=0):
    rows = "".join(f"m,{it},{AT},{'estimated' if n < estimates else 'actual'}\n" for n, it in enumerate(values))
    done = command("import", file(name, "source,value,time,quality\n" + rows))
    print(name, values, "->", done.returncode, done.stdout, done.stderr)
    return done


estimates = 0
with node():
    if "--grown" in sys.argv:
        load("a.csv", [5, 7] if CONTROL else [5])
        command("write", "m", 7, "--at", AT).check_returncode()
        done = load("a.csv", [5, 7, 5])
    elif "--killed" in sys.argv:
        head = "".join(f"other,1,{1767225600 - n},actual\n" for n in range(30_000, 0, -1))
        load("a.csv", [5, 7])
        rows = "".join(f"m,{it},1767225600,actual\n" for it in (5, 7, 5))
        for folder in "here", "there":
            (TOP / folder).mkdir()
            file(f"{folder}/b.csv", "source,value,time,quality\n" + head + rows)
        run = subprocess.Popen([PROGRAM, "import", TOP / "here/b.csv", "--dir", TOP / "c"])
        while run.poll() is None and not call("/v1/read?signals=other")["values"]["other"]:
            pass
        run.kill()
        if run.wait() == 0 or call("/v1/read?signals=total")["values"]["total"] != 7:
            sys.exit(2)
        done = command("import", TOP / ("here" if CONTROL else "there") / "b.csv")
        print(done.stdout, done.stderr)
    else:
        estimates = 0 if CONTROL else 1 if "--first-estimate" in sys.argv else 2
        load("a.csv", [5, 7], estimates=estimates)
        done = load("b.csv", [5, 7, 5], estimates=estimates)
    is_named = done.returncode == 1 and ": conflict" in done.stderr
    if not estimates:
        command(*done.args[1:3], "--all-new").check_returncode()
    got = call("/v1/read?signals=total")["values"]["total"]
print(f"expected 5, got {got}; exit {done.returncode}")
sys.exit(got != 5 or (done.returncode != 0 if estimates else not is_named))
