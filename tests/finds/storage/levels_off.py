#!/usr/bin/env python3
"""A plain run in which history expires many times. Prints memory and disk, and checks the record. Needs Linux and Python 3.9.

Usage: levels_off.py PROGRAM NODES SECONDS [KEY=VALUE ...]
"""

from lib import *


def test(control):
    c = Cluster(int(sys.argv[2]), [word for word in sys.argv[4:] if "=" in word])
    load = Load(
        c, keys=int(os.environ.get("KEYS", 20000)), size=int(os.environ.get("SIZE", 30)), pace=0.004, expires=True
    )
    load.fill()
    for _ in range(int(sys.argv[3]) // 20):
        sleep(20)
        all_ = [c.status(i) for i in c.members]
        log(
            "waves",
            all_[0]["history_wave"],
            all_[0]["saved_wave"],
            "MB resident",
            [s["resident_bytes"] >> 20 for s in all_],
            "MB on disk",
            [sum(os.path.getsize(p) for p in c.segments(i) if os.path.exists(p)) >> 20 for i in c.members],
            "files",
            [len(os.listdir(f"/proc/{c.procs[i].pid}/fd")) for i in c.members],
            all_[0]["problems"],
        )
        load.past(all_[0]["saved_wave"] - 200)
    return load.check()[:5]


main(test)
