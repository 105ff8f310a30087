"""A daily export keeps its name. Today's is imported, a reading is corrected by hand, and the same unchanged file is imported again
by another path, by which yesterday's was once imported (another machine's folder, a link, or just `jobs/../meters.csv`).

It is sent whole, and undoes the correction. 0.2.0 sends nothing. Needs lib.py of tests/finds/clients. --control keeps to one path.
"""

from lib import CONTROL, Cluster, call, run

GRAPH = {"sources": [{"name": "home"}], "reactors": [{"name": "total", "kind": "total", "inputs": ["home"]}]}


def main():
    with Cluster(GRAPH) as cluster:

        def do(*words):
            done = cluster.command(*words)
            assert done.returncode == 0, done.stderr
            print(" ", words[0], done.stdout.strip())

        (cluster.top / "jobs").mkdir()
        file = cluster.top / "meters.csv"
        by_job = file if CONTROL else cluster.top / "jobs/../meters.csv"
        file.write_text("time,home\n2026-01-01 00:00Z,1\n2026-01-01 01:00Z,2\n")
        do("import", by_job)
        file.write_text("time,home\n2026-01-02 00:00Z,9000\n2026-01-02 01:00Z,4\n")
        do("import", file)
        do("write", "home", 3, "--at", "2026-01-02T00:00:00Z")
        do("import", by_job)
        return 10, call(cluster.http[0], "/v1/read?signals=total")[1]["values"]["total"]


run(main)
