"""A node with a small disk deletes old history on purpose. After a restart it reports that as `history_rotted`.

Five nodes with two ingest shards, and no disk fault. The control has equal disks.
"""

import random
import threading

from lib import Cluster, main, own_mounts, sleep, small_disk


def test(is_control: bool) -> str | None:
    own_mounts()

    def prepare(c: Cluster, i: int) -> None:
        small_disk(14_000_000 if i in (2, 3) and not is_control else 24 << 20)(c, i)

    c = Cluster(5, ["ingest_shards=2"], {"sources": [{"name": "fill"}], "reactors": []}, prepare)
    updates, stop = [{"source": "fill", "value": random.getrandbits(62)} for _ in range(4000)], threading.Event()

    def fill() -> None:
        seq = 1
        while not stop.wait(0.01):
            seq += bool(c.write("f", seq, updates, 2))

    threading.Thread(target=fill, daemon=True).start()
    for i in (2, 3) * 3:
        sleep(5)
        c.kill(i)
        c.start(i)
    sleep(2)
    stop.set()
    lines = [line for i in c.members for line in c.tail(i, 1 << 30).splitlines() if "history_rotted" in line]
    return f"expected no rot on sound disks, got {len(lines)} reports like: {lines[0]}" if lines else None


if __name__ == "__main__":
    main(test)
