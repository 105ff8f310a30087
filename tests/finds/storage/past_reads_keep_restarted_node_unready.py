#!/usr/bin/env python3
"""While clients read past waves on other nodes, a restarted node does not scrub its log, and so never becomes ready or a replica.

Needs Linux and Python 3.9. Three nodes with default settings hold 150 MB of history and a few KB of state. Four clients read past waves,
100 a second in all, from the two nodes that stay up. The third restarts on its intact folder. With --control nobody reads.
It needs idle cores: on busy ones the reads pause, and the scrub gets through.
"""

from lib import *


def test(control):
    c, done = Cluster(3), []
    c.write("keys", 1, [{"source": "k/0", "key": key, "value": random.getrandbits(40)} for key in range(1000)])
    updates, seq = json.dumps([{"source": "acc", "value": random.getrandbits(40) - 2**39} for _ in range(50000)]), 0
    while len(c.segments(0)) < 10 and seq < 5000:
        seq += (
            c.request(seq % 3, "POST", "/v1/write", f'{{"writer": "w", "seq": {seq + 1}, "updates": {updates}}}', 30)[0]
            == 200
        )
    # Waves that are cheap to read: small ones, just after a checkpoint.
    c.request(0, "GET", "/v1/backup", timeout=20)
    waves = [c.write("small", n, [{"source": "k/0", "key": n, "value": n}])["wave"] for n in range(1, 200)]
    c.request(0, "GET", "/v1/backup", timeout=20)
    restarted = (c.leader() + 1) % 3

    def reader(i):
        for _ in range(3000):
            began = now()
            done.append(c.request(i, "GET", f"/v1/read?signals=k/0&wave={random.choice(waves)}")[0])
            sleep(max(0, began + 0.04 - now()))

    for i in [] if control else 2 * [i for i in c.members if i != restarted]:
        threading.Thread(target=reader, args=(i,), daemon=True).start()
        sleep(0.01)
    sleep(1)
    c.kill(restarted), c.start(restarted)
    took = c.ready([restarted], 65)
    log(f"ready after {took} s; {done.count(200)} of {len(done)} reads were answered")
    if took is None or took > 60:
        c.show(restarted)
        return f"expected: ready within 60 s. Got: {c.request(restarted, 'GET', '/readyz')}"


main(test)
