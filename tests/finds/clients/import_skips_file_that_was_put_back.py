"""A file is imported whole. One meter's value is edited, and imported with --only. The edit was wrong, so the file is put back and imported whole.

The import says that all was imported before, and the wrong value stays. It must be a conflict, which --all-new settles.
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
        for step, (value, flags) in enumerate([(1, []), (9000, [] if CONTROL else ["--only", "north"]), (1, [])]):
            file.write_text(f"time,south,north\n2026-01-01 00:00Z,5,2\n2026-01-01 01:00Z,6,{value}\n")
            done = cluster.command("import", file, *flags)
            if step == 2 and done.returncode == 1 and "line 3: conflict" in done.stderr:
                done = cluster.command("import", file, "--all-new")
            assert done.returncode == 0, done.stderr
            print(" ", done.stdout.strip())
        return 3, call(cluster.http[0], "/v1/read?signals=total")[1]["values"]["total"]


run(main)
