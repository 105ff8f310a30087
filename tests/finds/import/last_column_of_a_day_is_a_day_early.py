#!/usr/bin/env python3
"""A row for each day whose columns pass midnight: the columns behind it are dated a day early, and the import succeeds.

British half-hourly files have 00:30,01:00,…,23:30,00:00, American ones 1:00 AM,…,12:00 AM, and a gas day 06:00,…,05:00.
The same goes for `date,end,value` with 00:30 … 00:00. A refusal passes. The control writes 24:00, and days from 00:00.
"""

from lib import *

DAYS = [DAY, DAY + timedelta(days=1)]
ENDS = [f"{n // 2:02}:{n % 2 * 30:02}" for n in range(1, 48)] + ["24:00" if CONTROL else "00:00"]
GAS = [f"{(n + (0 if CONTROL else 6)) % 24:02}:00" for n in range(24)]


def by_day(clocks):
    rows = [[day, *range(n * len(clocks), (n + 1) * len(clocks))] for n, day in enumerate(DAYS)]
    return "".join(",".join(map(str, row)) + "\n" for row in [["date", *clocks], *rows])


by_row = "date,end,value\n" + "".join(f"{DAYS[n // 48]},{ENDS[n % 48]},{n}\n" for n in range(96))
HALVES = ["--interval-end", "30m"]
shows = False
with node(graph=METERS):
    for key, (text, flags, count) in enumerate(
        [(by_day(ENDS), HALVES, 96), (by_row, HALVES, 96), (by_day(GAS), [], 48)]
    ):
        done = imports(f"{key}.csv", text, "--key", f"*={key}", "--time-zone", "UTC", *flags)
        if CONTROL:
            done.check_returncode()
        lines = command("series", "used", "--key", key, "--from", "400h ago", "--json").stdout.splitlines()
        got = [row[1] for line in lines for row in json.loads(line)["rows"]]
        if got != ([] if done.returncode else list(range(count))):
            shows = True
            print("the values rise with time in the file, but are saved in the order", got)
sys.exit(shows)
