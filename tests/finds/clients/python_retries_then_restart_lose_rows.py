"""A named Python job meets a row whose source is not in the graph yet, and tries it again and again. It is restarted after 100 tries, when the source is there.

Each try has used a number. So that row and the 35 after it, which were never sent, get `AlreadySaved` and are lost without a word.
With the client of 0.2.0 all count. Needs the Python client. --control restarts after 10 tries.
"""

import wavefront
from lib import CONTROL, Cluster, run

INPUT = [{"m": row} for row in range(1, 51)]
INPUT[3]["new"] = 5
stored = {"row": 0, "next_seq": 1}


def job(cluster, tries):
    """As docs/python.md says, it stores `next_seq` with its place in its input: here after every row."""
    writer = wavefront.Client(cluster.http).writer("gateway", next_seq=stored["next_seq"])
    for row in INPUT[stored["row"] :]:
        for _ in range(tries):
            try:
                writer.write(row)
            except wavefront.Invalid:
                continue
            except wavefront.AlreadySaved:
                pass
            break
        else:
            return  # It is killed while it waits.
        stored.update(row=stored["row"] + 1, next_seq=writer.next_seq)


def main():
    with Cluster({"sources": [{"name": "m", "merge": "sum"}]}) as cluster:
        job(cluster, 10 if CONTROL else 100)
        cluster.edit({"sources": [{"name": "new"}]})
        job(cluster, 1000)
        assert stored["row"] == len(INPUT)
        return sum(row["m"] for row in INPUT), wavefront.Client(cluster.http).read("m").get("m", int)


run(main)
