"""Each open subscription keeps the whole graph of its start in its node's memory. Meters are added to a graph of
200,000, one in each edit, and after each edit one more sink of one signal connects and stays.

With --control the same sinks all connect before the first edit.
"""

import http.client
import threading
import time

from lib import CONTROL, Cluster, run

EDITS = 60


def main():
    sources = [{"name": f"north/meter/{i}"} for i in range(200_000)]
    with Cluster({"sources": sources}) as cluster:

        def follow():
            link = http.client.HTTPConnection(cluster.http[1])
            link.request("GET", "/v1/subscribe?signals=north/meter/1")
            answer = link.getresponse()
            assert answer.status == 200
            threading.Thread(target=lambda: [None for _ in answer if link], daemon=True).start()

        threading.excepthook, sizes = lambda _: None, []
        [follow() for _ in range(EDITS * CONTROL)]
        for n in range(EDITS):
            cluster.edit({"sources": [{"name": f"new/{n}"}]})
            time.sleep(0.3)
            CONTROL or follow()
            if n % 10 == 9:
                sizes.append([cluster.status(it)["resident_bytes"] >> 20 for it in range(3)])
        time.sleep(30)
        sizes.append([cluster.status(it)["resident_bytes"] >> 20 for it in range(3)])
        print("MiB of the three nodes after every tenth edit, and 30 s later; the sinks are on the second:", sizes)
        more, good = sizes[-1][1] - max(sizes[-1][0], sizes[-1][2]), "within 150 MiB of the other nodes"
        return good, good if more < 150 else f"{more} MiB more"


run(main)
