"""A named sink follows one bill. While it is down, the bill gets its last amount and is then removed from the graph.

The sink can never get that frame, though the history has it. Needs the Python client.
--control adds a pattern that still matches.
"""

import wavefront
from lib import CONTROL, Cluster, run

GRAPH = {
    "sources": [{"name": "m", "merge": "sum"}, {"name": "other"}],
    "reactors": [{"name": "bill", "kind": "total", "inputs": ["m"]}],
}


def main():
    with Cluster(GRAPH, nodes=1) as cluster:
        client, patterns = wavefront.Client(cluster.http), ["bill"] + ["other"] * CONTROL
        with client.sink(*patterns, name="billing") as sink:
            sink.commit(next(sink).wave)
        client.writer().write({"m": 77})
        cluster.edit({"remove": ["bill"]})
        try:
            with client.sink(*patterns, name="billing") as sink:
                got = [dict(next(sink).values), next(sink).removed]
        except wavefront.Error as error:
            got = error
        return repr([{"bill": 77}, ("bill",)]), repr(got)


run(main)
