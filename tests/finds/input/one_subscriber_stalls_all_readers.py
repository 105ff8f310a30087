"""While one subscriber with 4,096 patterns is connected, any edit of the graph stops all of that node's readers.

Needs Python 3. Three nodes with default settings, and 200,000 sources. The node stays ready meanwhile.
In the control the subscriber gives the same 4,096 signals by their plain names.
"""

from lib import *

GRAPH = {"sources": [{"name": f"m/{i}/kwh"} for i in range(200_000)] + [{"name": "other"}]}


def subscribe(c, signals, on_line):
    link = c.connect(0, timeout=60)
    link.request("GET", "/v1/subscribe?signals=" + signals)
    stream = link.getresponse()
    if stream.status != 200:
        cannot_run(stream.read())

    def follow():
        try:
            for line in stream:
                on_line(line)
        except (OSError, http.client.HTTPException):
            pass

    threading.Thread(target=follow, daemon=True).start()


with Cluster(GRAPH) as c:
    seen = []
    subscribe(c, ",".join(f"m/{i}/{'kwh' if CONTROL else '*'}" for i in range(4096)), lambda line: None)
    subscribe(c, "other", lambda line: b'"other":1' in line and seen.append(time.time()))
    time.sleep(2)
    if (answer := c.call("/v1/graph", {"edit": {"sources": [{"name": "new"}]}}, node=1, timeout=30))[0] != 200:
        cannot_run(answer)
    if (answer := c.write("w", 1, [{"source": "other", "value": 1}], node=1))[0] != 200:
        cannot_run(answer)
    saved, probes = time.time(), set()
    while not seen and time.time() < saved + 60:
        probes.add((c.call("/readyz")[0], c.status().get("health")))
        time.sleep(0.1)
    late = seen[0] - saved if seen else 60
    print("expected another subscriber of that node to see a saved write within 2 s")
    print(f"got      it after {late:.1f} s, while /readyz and the health were {probes}")
    sys.exit(int(late > 2))
