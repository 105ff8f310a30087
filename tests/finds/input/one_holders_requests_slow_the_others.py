"""One holder floods a node with writes that are costly for the reactors. Another holder's writes got 429 for many seconds.

Needs Python 3. One node. The other holder must get a write in every 5 s, and its reads must not wait over 2 s.
They are judged by their median, since the machine may be busy. The control has no flood.
"""

import multiprocessing
import statistics

from lib import *

GRAPH = {
    "sources": [{"name": "m", "merge": "sum"}, {"name": "other"}],
    "reactors": [{"name": f"k/{i}", "kind": "total_by_key", "inputs": ["m"]} for i in range(24)],
}
UPDATES = json.dumps([{"source": "m", "key": i * 7919 % 50_000, "value": 1} for i in range(5000)]).encode()
LOOPS, SECONDS = 0 if CONTROL else 200, 15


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

    for writer in range(LOOPS):
        threading.Thread(target=loop, args=(writer,)).start()


with Cluster(GRAPH, nodes=1, tls=True) as c:
    flooder, other = c.new_token("gateway", "--write", "m"), c.new_token("site", "--write", "other", "--read", "other")
    for token in flooder, other:
        if not any(c.call("/v1/status", token=token)[0] == 200 or time.sleep(0.2) for _ in range(100)):
            cannot_run("a new token was not taken")
    flood = multiprocessing.get_context("fork").Process(target=write_in_loops, args=(c, flooder), daemon=True)
    flood.start()
    end, seq, refusals, write_s, reads_s = time.time() + SECONDS, 0, 0, 0.0, []
    while (began := time.time()) < end:
        seq += 1
        while c.write("w", seq, [{"source": "other", "value": seq}], token=other)[0] != 200 and time.time() < began + 6:
            refusals += 1
            time.sleep(0.05)
        saved = time.time()
        c.call("/v1/read?signals=other", token=other)
        write_s = max(write_s, saved - began)
        reads_s.append(time.time() - saved)
    flood.kill()
    flood.join()
    read_s = statistics.median(reads_s)
    print("expected each write within 5 s, and reads within 2 s")
    print(f"got      {seq} writes and {refusals} refusals, the longest {write_s:.1f} s")
    print(f"         and reads of {read_s:.1f} s, the longest {max(reads_s):.1f} s")
    sys.exit(int(write_s > 5 or read_s > 2))
