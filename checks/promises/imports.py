"""Imports that keep being killed: of a file that grows, and of exports that overlap."""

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


def _export(path: Path, readings: list[Reading]) -> Path:
    rows = (
        f"dated/meter,{key},{value},{(_FIRST_NOON + timedelta(hours=hour)).isoformat()}\n"
        for hour, key, value in readings
    )
    path.write_text("source,key,value,time\n" + "".join(rows))
    return path


def overlapping(session: Session, name: str) -> None:
    """Each export has three days of two meters, the first of which was the last of the export before."""
    rng = session.rng(name)
    shared: list[Reading] = []
    excepted: list[object] = []

    def expect_refusal(what: str, words: str, *arguments: object) -> None:
        session.record.expect("import", f"{what} is refused", session.is_refused(words, "import", *arguments), True)

    for number in itertools.count():
        hours = range(48 * number + len(shared) // 2, 48 * number + 72)
        new = [(hour, key, rng.randrange(10**6)) for hour in hours for key in (1, 2)]
        readings, other = shared + new, session.folder / f"other-{number}.csv"
        path = _export(session.folder / f"export-{number}.csv", readings)
        if shared:
            expect_refusal("an overlap", "--except", path)
            hour, key, value = shared[-1]
            altered = _export(other, [*shared[:-1], (hour, key, value + 1), *new])
            expect_refusal("a shared reading with another value", "same source, key and time", altered, *excepted)
        expect_refusal("a row that stands twice", "--all-new", _export(other, [*new, new[5]]))
        session.record.add("rows", series="dated", readings=[(key, value) for _, key, value in new])
        _kill_and_finish(session, rng, path, *excepted)
        expect_refusal("a shuffled copy", "--all-new", _export(other, rng.sample(readings, len(readings))))
        expect_refusal(
            "a file with an imported row removed", "line", _export(path, readings[:-9] + readings[-8:]), *excepted
        )
        shared, excepted = new[-48:], ["--except", _export(path, readings)]
        if session.stopping.wait(rng.uniform(1, 5)):
            return
