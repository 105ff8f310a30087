"""`backup` and `export` end with a panic and status 101 if their reader has left, though the file is good. The control reads on."""

from lib import *

with cluster({"sources": [{"name": "m"}]}, 1):
    statuses = []
    for name in ("backup", "export"):
        reader, writer = os.pipe()
        if not CONTROL:
            os.close(reader)
        statuses.append(
            subprocess.run(
                [PROGRAM, name, TOP / name, "--dir", DIR], stdout=writer, stderr=subprocess.DEVNULL, timeout=60
            ).returncode
        )
        if not (TOP / name).exists():
            cannot_run(f"{name} wrote no file")
verdict(statuses != [0, 0], f"both files are written, and the commands end with {statuses}")
