"""Imports that keep being killed: of a file that grows, of exports that overlap, and of backlogs under an alarm."""

import itertools
import random
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from .session import Session

Reading = tuple[int, int, int]
"""An hour, a key and a value."""
_FIRST_NOON = datetime(2020, 1, 1, 12, tzinfo=UTC)


def _kill_and_finish(session: Session, rng: random.Random, *arguments: object) -> None:
    for _ in range(3):
        with session.spawn(session.command_line("import", *arguments), "admin") as doomed:
            time.sleep(rng.uniform(0.01, 0.3))
            doomed.kill()
    session.command("import", *arguments)


def growing(session: Session, name: str) -> None:
    """Appends to one file, and imports it again."""
    rng, path = session.rng(name), session.folder / "readings.csv"
    path.write_text("source,value\n")
    while True:
        values = [rng.randrange(10**6) for _ in range(rng.choice([5, 500, 9000]))]
        session.record.add("rows", series="file", readings=[(0, value) for value in values])
        with path.open("a") as file:
            file.writelines(f"file/meter,{value}\n" for value in values)
        _kill_and_finish(session, rng, path)
        if session.stopping.wait(rng.uniform(1, 5)):
            return


def _export(path: Path, readings: list[Reading], series: str = "dated") -> Path:
    rows = (
        f"{series}/meter,{key},{value},{(_FIRST_NOON + timedelta(hours=hour)).isoformat()}\n"
        for hour, key, value in readings
    )
    path.write_text("source,key,value,time\n" + "".join(rows))
    return path


def overlapping(session: Session, name: str) -> None:
    """Each export has three days of two meters, the first of which was the last of the export before.

    Whatever the order of its rows, and however often they come, each new reading counts once, in order of time."""
    rng = session.rng(name)
    shared: list[Reading] = []
    for number in itertools.count():
        hours = range(48 * number + len(shared) // 2, 48 * number + 72)
        new = [(hour, key, rng.randrange(10**6)) for hour in hours for key in (1, 2)]
        session.record.add("rows", series="dated", readings=[(key, value) for _, key, value in new])
        readings = shared + new
        by_meter = sorted([*readings, readings[0]], key=lambda reading: (reading[1], -reading[0]))
        # Downloads often have one name, and some have a name of their own.
        path = _export(session.folder / rng.choice(["export.csv", f"export-{number}.csv"]), by_meter)
        _kill_and_finish(session, rng, path, *rng.choice([[], ["--play"]]))
        session.command("import", _export(session.folder / "copy.csv", rng.sample(readings, len(readings))))
        shared = new[-48:]
        if session.stopping.wait(rng.uniform(1, 5)):
            return


def catching_up(session: Session, name: str) -> None:
    """Each backlog has three days of one meter, in any order. Its newest two readings count first, since a reactor
    reads each update, and then the others in order of time. So the source shows none of those."""
    rng = session.rng(name)
    for number in itertools.count():
        backlog = [(hour, 1, rng.randrange(10**6)) for hour in range(72 * number, 72 * number + 72)]
        readings = [(key, value) for _, key, value in backlog]
        session.record.add("rows", series="alarmed", readings=readings[-2:])
        session.record.add("rows", series="alarmed", readings=readings[:-2], are_late=True)
        path = _export(session.folder / "backlog.csv", rng.sample(backlog, len(backlog)), "alarmed")
        _kill_and_finish(session, rng, path)
        if session.stopping.wait(rng.uniform(1, 5)):
            return
