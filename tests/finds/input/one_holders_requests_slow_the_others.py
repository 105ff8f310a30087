"""Nothing limits a holder's rate of requests, so one that writes in many loops slows another holder's writes and reads.

Needs Python 3. Two clusters of one node each. The loops go first to the other cluster and then to the bystander's, so the
machine is as busy both times. In the control they go to the other cluster both times.
"""

import multiprocessing
import statistics

from lib import *

GRAPH = {
    "sources": [{"name": "m", "merge": "sum"}, {"name": "other"}],
    "reactors": [{"name": f"k/{i}", "kind": "total_by_key", "inputs": ["m"]} for i in range(16)],
}
UPDATES = json.dumps([{"source": "m", "key": i * 7919 % 5000, "value": 1} for i in range(5000)]).encode()
LOOPS, SECONDS = 16, 4


def write_in_loops(c: Cluster, token: str) -> None:
    def loop(writer: int) -> None:
        link, seq = c.connect(timeout=60), 1
        while True:
            body = b'{"writer":"%d","seq":%d,"updates":%s}' % (writer, seq, UPDATES)
            try:
                link.request("POST", "/v1/write", body, {"Authorization": "Bearer " + token})
                answer = link.getresponse()
                answer.read()
                seq += answer.status == 200
            except (OSError, http.client.HTTPException):
                link.close()

    for _ in range(LOOPS):
        threading.Thread(target=loop, args=(time.time_ns(),)).start()


def bystanders_ms(c: Cluster, loaded: Cluster, token: str) -> float:
    """The median time to write a value and read it back."""
    load = multiprocessing.get_context("fork").Process(target=write_in_loops, args=(loaded, token), daemon=True)
    load.start()
    time.sleep(2)
    end, times = time.time() + SECONDS, []
    while (began := time.time()) < end:
        # A new writer each time, since a batch may have been refused.
        update = {"source": "other", "value": 1}
        answers = c.write(f"w{time.time_ns()}", 1, [update]), c.call("/v1/read?signals=other")
        if any(code not in (0, 200, 429, 503) for code, _ in answers):
            cannot_run(answers)
        times.append(time.time() - began)
    load.kill()
    load.join()
    return statistics.median(times) * 1000


with Cluster(GRAPH, nodes=1, tls=True, cap_mb=1000) as c, Cluster(GRAPH, nodes=1, tls=True, cap_mb=1000) as other:
    tokens = {it: it.new_token("gateway", "--write", "m") for it in (c, other)}
    for it, token in tokens.items():
        if not any(it.call("/v1/status", token=token)[0] == 200 or time.sleep(0.2) for _ in range(100)):
            cannot_run("the new token was not taken")
    loaded = other if CONTROL else c
    apart, together = bystanders_ms(c, other, tokens[other]), bystanders_ms(c, loaded, tokens[loaded])
    print(f"expected a write and a read to take about {apart:.0f} ms, as when the loops write to another cluster")
    print(f"got      {together:.0f} ms")
    sys.exit(int(together > 4 * apart))
