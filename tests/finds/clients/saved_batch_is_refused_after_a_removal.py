"""A batch is saved, one of its sources is removed, and the batch is sent again. It is owed its receipt, and is called invalid.

With PROGRAM as driver.rs, built, it sends a value of a program's own type over HTTP. With --command, any program will do, and
it repeats `wavefront write`. --control leaves the removal out.
"""

# Also: --command
import sys

from lib import CONTROL, Cluster, call, run

BY_COMMAND = "--command" in sys.argv
SOURCES = [{"name": "m", "merge": "sum"}, {"name": "old"}] + [{"name": "p", "type": "price"}] * (not BY_COMMAND)


def main():
    with Cluster({"sources": SOURCES}, nodes=1) as cluster:

        def send():
            if BY_COMMAND:
                done = cluster.command("write", "m", 1, "old", 1, "--writer", "w", "--seq", 1)
                return done.stdout + done.stderr
            values = {"m": 1, "old": 1, "p": {"per_wh": 3, "band": 1}}
            return call(
                cluster.http[0],
                "/v1/write",
                {"writer": "w", "seq": 1, "updates": [{"source": name, "value": it} for name, it in values.items()]},
            )

        first = send()
        cluster.edit({"sources": [{"name": "new"}]} if CONTROL else {"remove": ["old"]})
        return repr(first), repr(send())


run(main)
