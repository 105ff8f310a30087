"""A named Python job leaves out a refused row and goes on. An equal row follows once the graph has its source, and is saved.
When the job repeats its batches, the refused row passes for the saved one, and all later rows are one number ahead.

The last row then counts twice if the rows are alike, as a counter's are. Otherwise a saved row gets `Rejected`, as with --short.
Needs the Python client. With --control the refused row has another value. With --between, a different row is refused between the equal ones.
With --last, no other row follows them.
"""

# Also: --short
# Also: --between
# Also: --last
import sys

import wavefront
from lib import CONTROL, Cluster, run

INPUT = [{"new": 2 if CONTROL else 1}, {"new": 1}] + [{"old": 1}] * (2 if "--short" in sys.argv else 70)
INPUT = INPUT[:2] if "--last" in sys.argv else INPUT
INPUT[1:1] = [{"missing": 1}] * ("--between" in sys.argv)


def job(cluster, after_refusal):
    writer, refused = wavefront.Client(cluster.http).writer("gateway", next_seq=1), {}
    for at, row in enumerate(INPUT):
        try:
            writer.write(row)
        except wavefront.AlreadySaved:
            pass
        except (wavefront.Invalid, wavefront.Rejected) as error:
            refused[at] = type(error).__name__
            if "new" in row:
                after_refusal()
    client = wavefront.Client(cluster.http)
    errors = list(refused.items())
    return {"errors": errors} | {name: client.read(name).get(name, int) for name in ("old", "new")}


def main():
    with Cluster({"sources": [{"name": "old", "merge": "sum"}]}) as cluster:
        first = job(cluster, lambda: cluster.edit({"sources": [{"name": "new", "merge": "sum"}]}))
        again = job(cluster, lambda: None)
    places = [0, 1] if "--between" in sys.argv else [0]
    right = {"errors": [(at, "Invalid") for at in places], "old": INPUT.count({"old": 1}), "new": 1}
    # A repeat may begin at either of the equal rows, so their error may move to the second.
    moved = right | {"errors": [(at + 1, "Invalid") for at in places]}
    return (right, moved if again == moved and not CONTROL else right), (first, again)


run(main)
