"""A named Python job restarts with a token that may no longer write one of its sources, and repeats its last batches.

A batch that the first run saved is now called `Denied` and takes no number. So every later row, new ones too, is sent under
its number, and gets `Rejected` for ever.
Needs the Python client. With --control the token stays as it was.
"""

import wavefront
from lib import *

FIRST, LATER = [{"b": 1}, {"a": 1}, {"b": 1}], [{"b": 1}, {"b": 1}]


def test(lab):
    cluster = Cluster(lab, {"sources": [{"name": name, "merge": "sum"} for name in "ab"]}, "--tls", nodes=1)
    keys, addresses = cluster.folder / "keys", [node["http"] for node in cluster.nodes]

    def connect(patterns):
        command = [lab.wavefront, "keys", "token", keys, "gateway", "--write", patterns]
        token = subprocess.run(command, capture_output=True, text=True, check=True).stdout

        def attempt():
            try:
                return wavefront.Client(addresses, ca=str(keys / "ca.pem"), token=token)
            except wavefront.Denied:
                return None

        return need(attempt, "the node to know the token")

    def job(client, rows):
        writer, told = client.writer("job", next_seq=1), []
        for row in rows:
            try:
                told.append(writer.write(row) and "saved")
            except wavefront.Error as error:
                told.append(type(error).__name__)
        return told

    job(connect("a,b"), FIRST)
    told = job(connect("a,b" if lab.control else "b"), FIRST + LATER)
    got = cluster.read("*")
    return verdict(got == {"a": 1, "b": 4}, "a = 1 and b = 4", f"{got}; the repeat was told {told}")


main(test)
