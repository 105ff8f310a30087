#!/usr/bin/env python3
"""Ordinary exports that `import` misreads without a word, or refuses with no way on. Needs only Python.

The control has the same readings in spellings that work.
"""

from datetime import datetime

from lib import *

HOUR_MS = 3_600_000


def hours(start, count):
    return [int(datetime.fromisoformat(start).timestamp() * 1000) + n * HOUR_MS for n in range(count)]


def check(name, text, flags, expected, may_refuse):
    done = command("import", file("f.csv", text), "--dry-run", "--source", "m", *flags.split())
    got = [json.loads(line)["at_ms"] for line in done.stdout.splitlines()]
    if done.returncode and may_refuse or not done.returncode and got == expected:
        return True
    outcome = done.stderr.strip() if done.returncode else f"{len(got)} readings from {got[0]}, and exit 0"
    print(f"{name}: expected {len(expected)} readings from {expected[0]}{', or a refusal' * may_refuse}; got {outcome}")


clocks = [f"{hour:02}:00" for hour in range(24)]
spring = [1, 2, *range(4, 25)] if CONTROL else range(1, 24)
with node():
    held = [
        check(
            "times that run from 01:00 to 24:00",
            f"date,{'hour' if CONTROL else 'time'},value\n"
            + "".join(f"2026-12-01,{h:02}:00,1\n" for h in range(1, 25)),
            "--time-zone UTC",
            hours("2026-12-01T00:00+00:00", 24),
            True,
        ),
        check(
            "hours numbered 1 to 23 on a short day",
            "date;hour;value\n" + "".join(f"2026-03-29;{h};1\n" for h in spring),
            "--time-zone Europe/Madrid --interval-end 1h",
            hours("2026-03-29T00:00+01:00", 23),
            True,
        ),
        check(
            "an empty cell in the hour that was skipped",
            "time,value\n" + "".join(f"2026-03-29 {c},1\n" for c in clocks if c != "02:00")
            if CONTROL
            else f"date,{','.join(clocks)}\n2026-03-29,{','.join('' if c == '02:00' else '1' for c in clocks)}\n",
            "--time-zone Europe/Oslo",
            hours("2026-03-29T00:00+01:00", 23),
            False,
        ),
        check(
            "the meters 007 and 7",
            f"meter,time,value\n{8 if CONTROL else '007'},2026-12-01T00:00Z,5\n7,2026-12-01T00:00Z,6\n",
            "",
            hours("2026-12-01T00:00+00:00", 1) * 2,
            True,
        ),
    ]
sys.exit(0 if all(held) else 1)
