"""`backup` to a symbolic link replaces the link with a local file and reports success. The file that it led to keeps the old backup.

Usage: backup_replaces_a_link.py PROGRAM [--control]. Uses operator/lib.py. The control names the file itself.
"""

from lib import *

GRAPH = {
    "sources": [{"name": "meter", "merge": "sum"}],
    "reactors": [{"name": "used", "kind": "total", "inputs": ["meter"]}],
}


def test(program, control):
    cluster = Cluster(program, 1).found(GRAPH)
    target, link = folder() + "/grid.wfa", cluster.root + "/grid.wfa"
    cluster.write("gw", 1, {"source": "meter", "value": 1})
    cluster.command("backup", target)
    os.symlink(target, link)
    cluster.write("gw", 2, {"source": "meter", "value": 100})
    said = cluster.command("backup", target if control else link)
    cluster.stop()
    got = Cluster(program, 1).found(restore=target).read("used")["used"]
    if said[0] == 0 and got != 101:
        return f"expected 101 from the link's target, got {got}; still a link: {os.path.islink(link)}; {said}"


main(test)
