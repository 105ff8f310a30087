"""A file is imported whole. One meter's value is edited, and imported with --only. The edit was wrong, so the file is put back and imported whole.

The import says that all was imported before, and the wrong value stays. 7880328 puts it right.
Needs lib.py of tests/finds/clients. --control imports the edit without --only.
"""

from lib import CONTROL, Cluster, call, run

GRAPH = {
    "sources": [{"name": "north"}, {"name": "south"}],
    "reactors": [{"name": "total", "kind": "total", "inputs": ["north"]}],
}


def main():
    with Cluster(GRAPH) as cluster:
        file = cluster.top / "meters.csv"
        for value, flags in (1, []), (9000, [] if CONTROL else ["--only", "north"]), (1, []):
            file.write_text(f"time,north,south\n2026-01-01 00:00Z,2,5\n2026-01-01 01:00Z,{value},6\n")
            done = cluster.command("import", file, *flags)
            assert done.returncode == 0, done.stderr
            print(" ", done.stdout.strip())
        return 3, call(cluster.http[0], "/v1/read?signals=total")[1]["values"]["total"]


run(main)
