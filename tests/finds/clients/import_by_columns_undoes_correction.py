"""A file has a column of consumption and one of generation, and each is imported by a command of its own, with --column and --ignore.

When the two commands run again on the unchanged file, each sends all its rows, which undoes a correction.
Needs lib.py of tests/finds/clients. --control imports only one column.
"""

from lib import CONTROL, Cluster, call, run

GRAPH = {
    "sources": [{"name": "home"}, {"name": "solar"}],
    "reactors": [{"name": "total", "kind": "total", "inputs": ["home"]}],
}


def main():
    with Cluster(GRAPH) as cluster:

        def do(*words):
            done = cluster.command(*words)
            assert done.returncode == 0, done.stderr
            print(" ", words[0], done.stdout.strip())

        def nightly():
            do("import", file, "--source", "home", "--column", "Bezug=value", "--ignore", "Einspeisung")
            if not CONTROL:
                do("import", file, "--source", "solar", "--column", "Einspeisung=value", "--ignore", "Bezug")

        file = cluster.top / "meter.csv"
        file.write_text("time,Bezug,Einspeisung\n2026-01-01 00:00Z,9000,5\n2026-01-01 01:00Z,4,6\n")
        nightly()
        do("write", "home", 3, "--at", "2026-01-01T00:00:00Z")
        nightly()
        return 7, call(cluster.http[0], "/v1/read?signals=total")[1]["values"]["total"]


run(main)
