"""One run: load the history, let the faults happen under load, and read everything back."""

import itertools
import time
from collections.abc import Callable
from contextlib import closing
from dataclasses import astuple

from promises import sinks
from promises.cluster import Cluster
from promises.drive import join, measure_own_lag
from promises.session import Session
from promises.sinks import Wish

from . import clients, graph
from .graph import DAY_MS, Meters
from .safety import digest

AUDIT_STEP_MS = 5 * DAY_MS


def _follow_odd(session: Session, name: str) -> None:
    """Its waves may be withheld if a cell moves just as its copies differ."""
    for life in itertools.count():
        try:
            return sinks.lasting(session, f"{name}-{life}", clients.Events, Wish(("odd",)))
        except RuntimeError:
            if not any(it.get("withheld_through_wave") for it in session.insist("/v1/status")[1]["quarantined"]):
                raise
            session.record.add("withheld")


def _audit(session: Session, meters: Meters) -> None:
    """Every reading that has not expired, and every statement."""
    for from_ms in range(meters.open_ms, meters.end_ms + 1, AUDIT_STEP_MS):
        asked, query = time.time(), {"signal": "dial", "from_ms": from_ms, "to_ms": from_ms + AUDIT_STEP_MS}
        answer = session.insist(clients.path_of("series", query), longest_wait_s=clients.LONG_ANSWER_S)[1]
        keys = {key: digest(rows) for key, rows in answer["keys"].items()}
        session.record.add("series", asked=asked, query=query, wave=answer["wave"], keys=keys)
    for signal in ("monthly", "feeder/daily"):
        clients.statements(session, meters, signal)


def _restore(session: Session) -> None:
    """Nothing has been written since the last wave, so the restored cluster must have its values."""
    session.command("backup", session.folder / "backup.wfa")
    with closing(Cluster(session, "restored", 29400, ())) as cluster:
        cluster.found(2, "--restore", str(session.folder / "backup.wfa"))
        query = {"signals": clients.EVERYTHING}
        frame = session.insist(clients.path_of("read", query), nodes=cluster.addresses())[1]
        session.record.add("restored", **frame | {"query": query, "wave": session.last_wave})


def drive(session: Session, meters: Meters, names: list[str], inject: Callable[[str], None]) -> None:
    """The first fault comes while the history is loaded."""
    session.record.add("meters", fields=astuple(meters))
    start, first = session.start, clients.ask(session, "read", signals=clients.EVERYTHING)["wave"]
    lasting = [
        start("rust", sinks.lasting, sinks.rust, Wish(graph.PLAIN, after=first)),
        start("python", sinks.lasting, sinks.python_apart, Wish(graph.OWN)),
        start("keys", sinks.lasting, clients.Events, Wish(graph.METERED, after=first)),
        start("odd", _follow_odd),
        start("sums", sinks.lasting, sinks.rust, Wish(("all/used", "all/bill"), after=first)),
    ]
    clients.write(session, "contracts", 1, clients.contracts(meters, session.rng("contracts")))
    loaders = [start(f"loader-{number}", clients.loader, meters, number) for number in range(clients.LOADERS)]
    others = [start(f"live-{number}", clients.writer, meters, clients.live, 0.1) for number in range(2)]
    try:
        inject(names[0])
        join(loaders)
        session.record.add("ebbed")
        others += [
            *(start(f"corrector-{n}", clients.writer, meters, clients.corrections, 0.6) for n in range(2)),
            start("mover", clients.writer, meters, clients.moves, 1),
            start("market", clients.writer, meters, clients.spot_prices, 40),
            start("editor", clients.editor, meters),
            start("reader", clients.reader, meters),
            start("historian", clients.historian, meters),
            start("analyst", clients.analyst, meters),
            start("visitor", sinks.restarting, clients.Events, Wish(graph.METERED)),
            start("lag", measure_own_lag),
        ]
        for name in names[1:]:
            inject(name)
    except TimeoutError as error:
        session.record.expect("recovers", "a fault", str(error))
    finally:
        session.stopping.set()
    loaded_until = time.time()
    join(others)
    # A group states one of its changed days in each wave.
    for seq in range(1, meters.days + 3):
        clients.write(session, "last", seq, [{"source": "in/tx/0", "value": 1}])
    clients.ask(session, "read", signals=clients.EVERYTHING)
    idle_from = time.time()
    time.sleep(2)
    session.record.add("idle", began=idle_from, loaded_until=loaded_until)
    session.last_wave = clients.ask(session, "read", signals=clients.EVERYTHING)["wave"]
    join(lasting)
    _audit(session, meters)
    for status in (session.insist("/v1/status", nodes=[node])[1] for node in session.addresses):
        session.record.expect("old-readings", "lost_stripes", status["lost_stripes"], 0)
        if status.get("storage"):
            session.record.add("storage", **status["storage"])
    _restore(session)
