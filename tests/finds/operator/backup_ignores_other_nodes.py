"""`backup` fails if the node that it asks dies, though `--http` names others that go on.

Usage: backup_ignores_other_nodes.py PROGRAM [--control]. Uses operator/lib.py. A follower is killed once the draft of the backup has
its first bytes. It is the first of the addresses. In the control it is the last.
"""

import contextlib
import glob

from lib import *

GRAPH = {
    "sources": [{"name": "meter", "merge": "sum"}],
    "reactors": [{"name": "each", "kind": "total_by_key", "inputs": ["meter"]}],
}


def has_written(process, within):
    """A draft may have no name, so it is looked for among the open files."""
    for handle in glob.glob(f"/proc/{process.pid}/fd/*"):
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(handle).startswith(within + "/") and os.path.getsize(handle):
                return True
    return False


def test(program, control):
    cluster, out = Cluster(program, 3).found(GRAPH), folder()
    for seq in range(1, 21):
        cluster.write(
            "gw",
            seq,
            *(
                {"source": "meter", "key": random.getrandbits(50), "value": random.getrandbits(40)}
                for _ in range(50000)
            ),
        )
    leader = cluster.leader()
    victim, other = (node for node in cluster.nodes if node is not leader)
    addresses = ",".join(node.http for node in ([other, leader, victim] if control else [victim, other, leader]))
    backup = spawn(
        [program, "backup", out + "/grid.wfa", "--http", addresses],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    if not until(lambda: has_written(backup, out), 20, 0.001):
        raise CannotRun("no draft was seen")
    victim.stop()
    said = backup.communicate(timeout=50)[0]
    if backup.returncode:
        return f"expected a backup from another node, got: {said}"


main(test)
