"""A program that prints every wave's frame with the Python client."""

import json
import random
import sys
import time

import wavefront

from .record import Json
from .session import PATIENCE_S


def to_json(frame: wavefront.Frame) -> Json:
    values = {n: {"error": v.cause} if isinstance(v, wavefront.SignalError) else v for n, v in frame.values.items()}
    return {field: getattr(frame, field) for field in ("wave", "time_ms", "snapshot", "removed")} | {"values": values}


def _follow(addresses: list[str], patterns: list[str], nap_seed: int | None) -> None:
    """With a seed, it now and then reads nothing for a while, as a sink whose own store is down."""
    rng, naps_at = random.Random(nap_seed), 0.0
    for frame in wavefront.Client(addresses, timeout=PATIENCE_S).sink(*patterns, every_wave=True):
        print(json.dumps(to_json(frame)), flush=True)
        if nap_seed is not None and time.monotonic() > naps_at:
            time.sleep(rng.uniform(1, 15))
            naps_at = time.monotonic() + rng.uniform(5, 20)


if __name__ == "__main__":
    print("loaded", flush=True)
    _follow(**json.loads(sys.argv[1]))
