#!/usr/bin/env python3
"""`cat a.zip b.zip` imports one of the two, and succeeds. Joined CSV and gzip files work.

A refusal passes. The control joins gzip files.
"""

import gzip
import io
import zipfile

from lib import *


def packed(kind, key, value):
    out, row = io.BytesIO(), {"meter": [key], "time": [f"{DAY}T0{value}:00Z"], "value": [value]}
    text = f"meter,time,value\n{key},{row['time'][0]},{value}\n"
    if kind == "gz":
        return gzip.compress(text.encode())
    with zipfile.ZipFile(out, "w") as archive:
        archive.writestr(f"{value}.csv", text)
    return out.getvalue()


shows = False
with node(graph=METERS):
    for key, kind in enumerate(["gz"] if CONTROL else ["zip"]):
        (path := TOP / f"{key}.{kind}").write_bytes(packed(kind, key, 1) + packed(kind, key, 2))
        done = command("import", path, "--source", "used")
        lines = command("series", "used", "--key", key, "--from", "400h ago", "--json").stdout.splitlines()
        got = [row[1] for line in lines for row in json.loads(line)["rows"]]
        print(kind, done.returncode, done.stdout.strip(), done.stderr.strip(), got)
        shows |= got != ([] if done.returncode else [1, 2])
sys.exit(shows)
