"""Writers whose names end. They take turns, and each batch raises `brief/meter`, so that frames show its place."""

import itertools
import json
import time
from contextlib import closing
from dataclasses import asdict

import wavefront

from .record import Json
from .session import PATIENCE_S, Session
from .writers import request, settled

CLOCKS_AGREE_S = 1
DAY_S = 86_400


class EndingNames:
    def __init__(self, session: Session, name: str) -> None:
        self._session, self._name, self._rng = session, name, session.rng(name)
        self._values = itertools.count(1)
        self._saved: list[Json] = []
        self._forgotten: set[str] = set()

    def _announce(self, writer: str, seq: int, value: int, asked: float) -> None:
        self._session.record.add("sent", writer=writer, seq=seq, updates=[("brief/meter", 0, value)], t=asked)

    def _judge(self, batch: Json, status: int, answer: Json) -> None:
        writer, record = batch["writer"], self._session.record
        has_ended = time.time() + CLOCKS_AGREE_S > int(writer.rpartition("-")[2]) / 1000
        allowed = [400] if writer in self._forgotten else [200, 400] if has_ended else [200]
        record.expect("ending-name", f"batch {batch['seq']} of {writer}: {answer}", status, *allowed)
        if status == 200:
            settled(self._session, writer, batch["seq"], answer)
        elif writer not in self._forgotten:
            self._forgotten.add(writer)
            record.add("forgotten", writer=writer)

    def live_briefly(self, life: int) -> None:
        session, rng = self._session, self._rng
        writer = f"{self._name}-{life}@until-{int((time.time() + rng.uniform(0, 3)) * 1000)}"
        for seq in range(1, rng.randint(2, 9)):
            value, asked = next(self._values), time.time()
            batch = request(writer, seq, [("brief/meter", 0, value)])
            status, answer = session.ask(rng.choice(session.addresses), "/v1/write", batch, "writer")
            if is_in_doubt := status >= 500 or status == 429:
                status, answer = session.insist("/v1/write", batch, "writer")
            self._judge(batch, status, answer)
            if status != 200:
                if is_in_doubt:
                    session.record.add("lapsed", value=value)
                return
            self._announce(writer, seq, value, asked)
            self._saved.append(batch)
            time.sleep(rng.uniform(0, 0.3))

    def repeat_some(self) -> None:
        """A first batch is the one that a cluster which has forgotten the name could take for new."""
        firsts = [batch for batch in self._saved if batch["seq"] == 1]
        for batches in (firsts, firsts[-8:], self._saved, self._saved[-30:]) if firsts else ():
            batch = self._rng.choice(batches)
            self._judge(batch, *self._session.insist("/v1/write", batch, "writer"))

    def write_with_python(self, writer: wavefront.Writer) -> None:
        seq, value = writer.next_seq, next(self._values)
        self._announce(writer.name, seq, value, time.time())
        settled(self._session, writer.name, seq, asdict(writer.write({"brief/meter": value})))

    def write_from_the_shell(self, life: int) -> None:
        """The command makes up its name, so the record has another in its place."""
        writer, value = f"shell-{life}", next(self._values)
        self._announce(writer, 1, value, time.time())
        receipt = self._session.command("write", "brief/meter", value, "--json", "--timeout-s", PATIENCE_S)
        settled(self._session, writer, 1, json.loads(receipt))


def writer(session: Session, name: str) -> None:
    names = EndingNames(session, name)
    with closing(wavefront.Client(session.addresses, ca=session.ca, token=session.token("writer"))) as client:
        for_a_day = client.writer_for(DAY_S)
        for life in itertools.count():
            names.live_briefly(life)
            names.repeat_some()
            names.write_with_python(for_a_day)
            names.write_from_the_shell(life)
            if session.stopping.is_set():
                return
