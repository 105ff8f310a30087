"""Writers over HTTP, the Python client and the Rust client."""

import threading
import time
from collections import Counter, deque
from collections.abc import Sequence
from contextlib import closing
from dataclasses import asdict

import wavefront

from . import readings, workload
from .pipe import Pipe
from .record import Dated, Json, Update
from .session import Session

IN_FLIGHT = 64
RECEIPTS_KEPT = 64
FLOOD_SPELL_S = 5
BULKY_UPDATES = 40_000
"""Of 60 bits each, so more than the default `bulky_block_bytes`."""


def request(writer: str, seq: int, updates: Sequence[Update | Dated]) -> Json:
    fields = ("source", "key", "value", "at_ms", "revision")
    return {"writer": writer, "seq": seq, "updates": [dict(zip(fields, update, strict=False)) for update in updates]}


def settled(session: Session, writer: str, seq: int, receipt: Json) -> None:
    session.record.add("receipt", writer=writer, seq=seq, **receipt)
    session.waves.append(receipt["wave"])
    session.times.append(receipt["time_ms"])


def send(session: Session, batch: Json, nodes: list[str] | None = None) -> Json:
    status, receipt = session.insist("/v1/write", batch, "writer", nodes)
    if status != 200:
        raise RuntimeError(f"batch {batch['seq']} got {status} {receipt}")
    settled(session, batch["writer"], batch["seq"], receipt)
    return receipt


def write(
    session: Session, writer: str, seq: int, updates: Sequence[Update | Dated], nodes: list[str] | None = None
) -> Json:
    session.record.add("sent", writer=writer, seq=seq, updates=updates)
    return send(session, request(writer, seq, updates), nodes)


def _repeat_old(session: Session, batch: Json) -> None:
    status, answer = session.insist("/v1/write", batch, "writer")
    if status == 200:
        settled(session, batch["writer"], batch["seq"], answer)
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
            send(session, rng.choice([recent[0], rng.choice(recent)]))
            _repeat_old(session, rng.choice(sent))
            spoilt = [*updates, (rng.choice(["in/nowhere", "grid/load"]), 0, 1)]
            status, _ = session.insist("/v1/write", request(name, seq + 1, spoilt), "writer")
            session.record.expect("exactly-once", f"{name}, a batch that ends in {spoilt[-1]}", status, 400)
            wrong_seq, refusal = rng.choice([(seq, "sequence_reused"), (seq + 1_000_000, "sequence_gap")])
            _, answer = session.insist("/v1/write", request(name, wrong_seq, [("in/tx/0", 9, 9)]), "writer")
            session.record.expect("exactly-once", f"{name}, seq {wrong_seq} after {seq}", answer.get("error"), refusal)


def of_readings(session: Session, name: str, sent: list[Dated]) -> None:
    """Writers that share `sent` repeat and revise each other's readings."""
    rng, seq = session.rng(name), 0
    while not session.stopping.wait(rng.uniform(0, 1.2)):
        seq += 1
        write(session, name, seq, [readings.draw(rng, int(time.time() * 1000), sent) for _ in range(rng.randint(1, 8))])


def with_python(session: Session, name: str) -> None:
    rng = session.rng(name)
    with closing(wavefront.Client(session.addresses, ca=session.ca, token=session.token("writer"))) as client:
        writer = client.writer(name)
        while not session.stopping.wait(rng.uniform(0, 0.05)):
            seq, updates = writer.next_seq, workload.batch(rng, 20)
            session.record.add("sent", writer=name, seq=seq, updates=updates)
            receipt = writer.write([wavefront.Update(source, value, key) for source, key, value in updates])
            settled(session, name, seq, asdict(receipt))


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
                    settled(session, name, first_seq, receipt)
                    unsettled.popleft()
                    first_seq += 1


def flooding(session: Session, name: str, ebb: threading.Event) -> None:
    """Sends costly batches in spells. It drops one that gets 429 and uses its `seq` for another, so a refused batch
    that is saved all the same will show."""
    rng, seq = session.rng(name), 1
    while not ebb.wait(0.02):
        if time.time() % (2 * FLOOD_SPELL_S) > FLOOD_SPELL_S:
            continue
        updates, asked = [*workload.batch(rng, 20), ("in/toil", 0, rng.randint(10, 50))], time.time()
        if rng.random() < 0.02:
            updates += [("in/bulk", 0, rng.randrange(2**60)) for _ in range(BULKY_UPDATES)]
        batch = request(name, seq, updates)
        status, answer = session.ask(rng.choice(session.addresses), "/v1/write", batch, "writer", 10)
        if status == 429:
            session.record.add("shed", writer=name, seq=seq)
            continue
        session.record.add("sent", writer=name, seq=seq, updates=updates, t=asked)
        if status == 200:
            settled(session, name, seq, answer)
        else:
            session.record.expect("exactly-once", f"{name}, seq {seq}: {answer}", status, 503, 599)
            send(session, batch)
        seq += 1


def to_padding(session: Session, name: str) -> None:
    """The only writer of the padding, so it knows each total: now, and in the wave of any earlier batch."""
    rng, totals = session.rng(name), Counter[int]()
    past: list[tuple[int, int, int]] = []
    while not session.stopping.wait(rng.uniform(0, 0.2)):
        source, value = rng.randrange(session.load.padding), rng.randint(1, 10**6)
        batch = request(name, len(past) + 1, [(f"pad/in/{source}", 0, value)])
        status, receipt = session.insist("/v1/write", batch, "writer")
        if status != 200:
            raise RuntimeError(f"batch {batch['seq']} got {status} {receipt}")
        group = source // workload.PAD_GROUP
        totals[group] += value
        past.append((group, totals[group], receipt["wave"]))
        group, total, wave = rng.choice(past)
        for rule, query, due in (("glitch-free", "", totals[group]), ("history", f"&wave={wave}", total)):
            path = f"/v1/read?signals=pad/total/{group}{query}"
            _, frame = session.insist(path, holder="reader")
            session.record.expect(rule, path, frame.get("values", frame), {f"pad/total/{group}": due})
