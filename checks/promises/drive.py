"""One run: start the clients, let the faults happen, settle everything, and read the final state."""

import threading
import time
from collections.abc import Callable
from functools import partial

from . import books, ending, imports, sinks, visitors, workload, writers
from .backup import Backup
from .record import Dated
from .session import PATIENCE_S, Session
from .sinks import Wish

FLOODERS = 32
FLOOD_DRAINS_S = 2
CALM_AFTER_FLOOD_S = 5


def join(threads: list[threading.Thread]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    for thread in threads:
        thread.join(max(0, deadline - time.monotonic()))
    if stuck := [thread.name for thread in threads if thread.is_alive()]:
        raise TimeoutError(f"{stuck} had not finished {PATIENCE_S} s after the last fault")


def measure_own_lag(session: Session, name: str) -> None:
    while not session.stopping.is_set():
        due = time.monotonic() + 0.05
        time.sleep(0.05)
        if (lag := time.monotonic() - due) > 0.05:
            session.record.add("lag", seconds=lag)


def drive(session: Session, faults: Callable[[], None], expected_s: float) -> None:
    start, backup, everything = session.start, Backup(), session.load.modelled
    first = session.insist(f"/v1/read?signals={everything}")[1]
    if first["values"]["grid/count"] or first["values"]["version"]:
        raise SystemExit("the cluster has been written to: found a new one")
    # Its time is judged from the first write on, so its program must be running by then.
    timed = sinks.python_apart(session, wish := Wish(("grid/*", "own/*", "extra/*")))
    lasting = [
        start("rust", sinks.lasting, sinks.rust, Wish(tuple(everything.split(",")), after=first["wave"])),
        start("python", sinks.lasting, lambda *_: timed, wish),
        start("drowsy", sinks.lasting, partial(sinks.python_apart, naps=True), Wish(("feeder/*",))),
        start("watch", sinks.lasting, sinks.watch, Wish(("own/*", "huge/*", "*/alarm"), every_wave=False)),
    ]
    readings: list[Dated] = []
    clients = [
        *(start(f"meters-{number}", writers.of_readings, readings) for number in range(2)),
        *(start(f"http-{number}", writers.over_http) for number in range(3)),
        *(start(f"reader-{number}", visitors.reader) for number in range(4)),
        start("python-writer", writers.with_python),
        start("rust-at-leader", writers.with_rust, False),
        start("rust-spread", writers.with_rust, True),
        start("importer", imports.growing),
        start("exporter", imports.overlapping),
        start("catcher-up", imports.catching_up),
        start("brief", ending.writer),
        *([start("padding", writers.to_padding)] if session.load.padding else []),
        start("rust-named", sinks.restarting, sinks.rust, Wish(("feeder/*/bill",), name="rust-named")),
        start("python-named", sinks.restarting, sinks.Python, Wish(("grid/*",), name="python-named", every_wave=False)),
        start("rust-visitor", sinks.restarting, sinks.rust, Wish(("grid/*", "extra/*", "a-spare/*", "own/*"))),
        start("historian", visitors.historian),
        start("changer", visitors.changer),
        start("backup", backup.take, session.rng("backup").uniform(0.2, 0.8) * expected_s),
        start("lag", measure_own_lag),
        *([start("unauthorised", visitors.unauthorised)] if session.keys else []),
    ]
    if session.load.books:
        clients += [start("bookkeeper", books.writer), start("auditor", books.reader)]
        clients.append(start("crowd", books.listen_to_crowd))
    ebb = threading.Event()
    flood = [start(f"flood-{number}", writers.flooding, ebb) for number in range(FLOODERS if session.load.flood else 0)]
    try:
        time.sleep(2)
        faults()
        if flood:
            ebb.set()
            join(flood)
            time.sleep(FLOOD_DRAINS_S)
            session.record.add("ebbed")
            time.sleep(CALM_AFTER_FLOOD_S)
    except TimeoutError as error:
        session.record.expect("recovers", "a fault", str(error))
    finally:
        ebb.set()
        session.stopping.set()
    loaded_until = time.time()
    join(clients)
    # Every lasting sink has a signal that this changes.
    writers.write(session, "last", 1, [(meter, 0, 1) for meter in workload.METERS])
    idle_from = time.time()
    time.sleep(2)
    session.record.add("idle", began=idle_from, loaded_until=loaded_until)
    if session.load.books:
        books.read(session, "book/out/*")
    asked, last = time.time(), session.insist(f"/v1/read?signals={everything}")[1]
    visitors.record_read(session, asked, everything, None, last)
    session.record.add("set-aside", **session.insist("/v1/set-aside?signals=metered/*")[1])
    session.last_wave = last["wave"]
    join(lasting)
    session.record.expect("history", "replay", "equal to the cluster" in session.command("replay"), True)
    backup.restore(session)
