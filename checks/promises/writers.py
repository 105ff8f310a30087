"""Writers over HTTP, the Python client and the Rust client, and an import that keeps being killed."""

import time
from collections import deque
from contextlib import closing
from dataclasses import asdict

import wavefront

from . import workload
from .pipe import Pipe
from .record import Json, Update
from .session import Session

IN_FLIGHT = 64
RECEIPTS_KEPT = 64


def request(writer: str, seq: int, updates: list[Update]) -> Json:
    return {"writer": writer, "seq": seq, "updates": [{"source": s, "key": k, "value": v} for s, k, v in updates]}


def _settled(session: Session, writer: str, seq: int, receipt: Json) -> None:
    session.record.add("receipt", writer=writer, seq=seq, **receipt)
    session.waves.append(receipt["wave"])


def _send(session: Session, batch: Json) -> Json:
    status, receipt = session.insist("/v1/write", batch, "writer")
    if status != 200:
        raise RuntimeError(f"batch {batch['seq']} got {status} {receipt}")
    _settled(session, batch["writer"], batch["seq"], receipt)
    return receipt


def write(session: Session, writer: str, seq: int, updates: list[Update]) -> Json:
    session.record.add("sent", writer=writer, seq=seq, updates=updates)
    return _send(session, request(writer, seq, updates))


def _repeat_old(session: Session, batch: Json) -> None:
    status, answer = session.insist("/v1/write", batch, "writer")
    if status == 200:
        _settled(session, batch["writer"], batch["seq"], answer)
    else:
        what = f"{batch['writer']}, a late repeat of seq {batch['seq']}"
        session.record.expect("exactly-once", what, answer.get("error"), "already_saved")


def over_http(session: Session, name: str) -> None:
    """Sends each batch to any node. Now and then it repeats, reuses or skips a `seq`, or spoils a batch's end."""
    rng, seq = session.rng(name), 0
    sent: list[Json] = []
    while not session.stopping.wait(rng.uniform(0, 0.05)):
        seq, updates = seq + 1, workload.batch(rng, 20)
        write(session, name, seq, updates)
        sent.append(request(name, seq, updates))
        if rng.random() < 0.1:
            recent = sent[-RECEIPTS_KEPT:]
            _send(session, rng.choice([recent[0], rng.choice(recent)]))
            _repeat_old(session, rng.choice(sent))
            spoilt = [*updates, (rng.choice(["in/nowhere", "grid/load"]), 0, 1)]
            status, _ = session.insist("/v1/write", request(name, seq + 1, spoilt), "writer")
            session.record.expect("exactly-once", f"{name}, a batch that ends in {spoilt[-1]}", status, 400)
            wrong_seq, refusal = rng.choice([(seq, "sequence_reused"), (seq + 1_000_000, "sequence_gap")])
            _, answer = session.insist("/v1/write", request(name, wrong_seq, [("in/tx/0", 9, 9)]), "writer")
            session.record.expect("exactly-once", f"{name}, seq {wrong_seq} after {seq}", answer.get("error"), refusal)


def with_python(session: Session, name: str) -> None:
    rng = session.rng(name)
    with closing(wavefront.Client(session.addresses, ca=session.ca, token=session.token("writer"))) as client:
        writer = client.writer(name)
        while not session.stopping.wait(rng.uniform(0, 0.05)):
            seq, updates = writer.next_seq, workload.batch(rng, 20)
            session.record.add("sent", writer=name, seq=seq, updates=updates)
            receipt = writer.write([wavefront.Update(source, value, key) for source, key, value in updates])
            _settled(session, name, seq, asdict(receipt))


def with_rust(session: Session, name: str, spread: bool) -> None:
    """Sends bursts over gRPC. Its process is killed now and then, and the next one repeats what was unsettled."""
    rng, first_seq = session.rng(name), 1
    unsettled: deque[list[Update]] = deque()
    while unsettled or not session.stopping.is_set():
        pipe = Pipe.to_rust_client(
            session, "writer", spread, role="writer", name=name, next_seq=first_seq, sources="in/*"
        )
        with closing(pipe):
            for updates in unsettled:
                pipe.send(updates)
            killed_at, next_burst = time.monotonic() + rng.uniform(5, 40), 0.0
            while time.monotonic() < killed_at and (unsettled or not session.stopping.is_set()):
                if time.monotonic() > next_burst and not session.stopping.is_set():
                    next_burst = time.monotonic() + rng.uniform(0, 0.3)
                    for _ in range(min(rng.randint(1, IN_FLIGHT), IN_FLIGHT - len(unsettled))):
                        unsettled.append(workload.batch(rng, 20))
                        session.record.add(
                            "sent", writer=name, seq=first_seq + len(unsettled) - 1, updates=unsettled[-1]
                        )
                        pipe.send(unsettled[-1])
                if receipt := pipe.receive(0.02):
                    _settled(session, name, first_seq, receipt)
                    unsettled.popleft()
                    first_seq += 1


def importer(session: Session, name: str) -> None:
    """Appends to a file and imports it: first in runs that are killed, then to the end."""
    rng, path = session.rng(name), session.folder / "readings.csv"
    path.write_text("source,value\n")
    while True:
        values = [rng.randrange(10**6) for _ in range(rng.choice([5, 500, 9000]))]
        session.record.add("rows", values=values)
        with path.open("a") as file:
            file.writelines(f"file/meter,{value}\n" for value in values)
        for _ in range(3):
            with session.spawn(session.command_line("import", path), "admin") as doomed:
                time.sleep(rng.uniform(0.01, 0.3))
                doomed.kill()
        session.command("import", path)
        if session.stopping.wait(rng.uniform(1, 5)):
            return
