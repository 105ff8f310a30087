"""Takes a backup under load, and afterwards founds another cluster on it."""

import copy
import time
from contextlib import closing

from . import writers
from .cluster import Cluster
from .record import Json, Update
from .session import Session

_UPDATES: list[Update] = [("in/tx/1", 0, 1)]


class Backup:
    def __init__(self) -> None:
        self._asked = 0.0
        self._receipt: Json = {}

    def take(self, session: Session, name: str, after_s: float) -> None:
        session.stopping.wait(after_s)
        self._receipt = writers.write(session, "backup", 1, _UPDATES)
        self._asked = time.time()
        session.command("backup", session.folder / "backup.wfa")
        for seq in (2, 3):
            writers.write(session, "backup", seq, _UPDATES)

    def restore(self, session: Session) -> None:
        first_id = session.insist("/v1/status")[1]["cluster_id"]
        # Without TLS, as the certificate need not name this machine.
        writer, session = "writer:backup" if session.keys else "backup", copy.copy(session)
        session.keys = session.ca = None
        with closing(Cluster(session, "restored", 29400, ())) as cluster:
            cluster.found(2, "--restore", str(session.folder / "backup.wfa"))
            nodes, expect = cluster.addresses(), session.record.expect
            _, receipt = session.insist("/v1/write", writers.request(writer, 1, _UPDATES), "writer", nodes)
            expect("backup", "a batch of the backup, sent again", receipt, self._receipt)
            _, refusal = session.insist("/v1/write", writers.request(writer, 3, _UPDATES), "writer", nodes)
            expect("backup", "the seq expected of a writer that went on", refusal.get("expected"), 2)
            status, _ = session.insist(f"/v1/subscribe?signals=*&after={session.last_wave}", nodes=nodes)
            expect("backup", "a sink that resumes", status, 410)
            is_refused = session.is_refused(
                "cluster", "write", "in/tx/1", 1, "--cluster-id", first_id, "--timeout-s", 2, nodes=nodes
            )
            expect("identity", "a write that names the first cluster is refused", is_refused, True)
            _, frame = session.insist(f"/v1/read?signals={session.load.modelled}", nodes=nodes)
            session.record.add("restored", backup_asked=self._asked, **frame)
            if session.load.books:
                session.record.add(
                    "keyed-restored", **session.insist("/v1/read?signals=book/out/*,book/count", nodes=nodes)[1]
                )
