"""A program of many sinks that come and go, so that they share and leave feeds. It prints events for the record."""

import itertools
import json
import random
import sys
import threading
import time

import wavefront

from . import python_sink, workload
from .session import PATIENCE_S

SINKS = 40
HOT_KEYS = 20
_PLAIN = ("grid/imbalance", "own/after-stuck", "version", "extra/*", "feeder/1/alarm", "in/tx/7", "in/huge", "huge/*")
_printing = threading.Lock()
_waves: list[int] = []


def _tell(event: str, **fields: object) -> None:
    with _printing:
        print(json.dumps({"event": event, "t": time.time(), **fields}), flush=True)


def _visit(client: wavefront.Client, name: str, rng: random.Random) -> None:
    is_keyed = rng.random() < 0.7
    patterns = rng.sample([*workload.BOOKS, "book/out/*"] if is_keyed else _PLAIN, rng.randint(1, 2))
    is_whole = not is_keyed or ("book/out/*" not in patterns and rng.random() < 0.03)
    keys = None if is_whole else rng.sample(range(HOT_KEYS), rng.randint(1, 4))
    after = rng.choice(rng.choice([_waves, _waves[-50:]])) if _waves and rng.random() < 0.2 else None
    prefix, ends_at = "keyed-" if is_keyed else "", time.monotonic() + rng.uniform(1, 20)
    _tell(f"{prefix}open", stream=name, patterns=patterns, keys=keys, after=after, name=None, every_wave=False)
    with client.sink(*patterns, after=after, keys=keys or ()) as sink:
        for _ in range(200):
            if (frame := sink.next(timeout=max(0.01, ends_at - time.monotonic()))) is None:
                return
            _tell(f"{prefix}frame", stream=name, **python_sink.to_json(frame))
            if after is None:
                _waves.append(frame.wave)


def _keep_visiting(addresses: list[str], seed: int, number: int) -> None:
    rng = random.Random(f"{seed} crowd {number}")
    client = wavefront.Client(rng.sample(addresses, len(addresses)), timeout=PATIENCE_S)
    for life in itertools.count(1):
        name = f"crowd-{number}/{life}"
        try:
            _visit(client, name, rng)
        except Exception as error:
            _tell("answer", rule="api", what=name, got=repr(error), allowed=[])
            return


if __name__ == "__main__":
    job = json.loads(sys.argv[1])
    for number in range(SINKS):
        threading.Thread(target=_keep_visiting, kwargs=job | {"number": number}).start()
