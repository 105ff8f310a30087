"""A token that may read one signal takes all 10,000 named sinks, and no other holder, not even an admin, can commit a new one.

Needs Python 3. The control takes 100.
"""

from concurrent.futures import ThreadPoolExecutor

from lib import *

with Cluster({"sources": [{"name": "a"}, {"name": "b"}]}, nodes=1, tls=True) as c:
    kiosk, billing = c.new_token("kiosk", "--read", "a"), c.new_token("billing", "--read", "b")
    time.sleep(2)

    def take(first):
        link = c.connect()
        for i in range(first, 100 if CONTROL else 10_000, 32):
            link.request("POST", f"/v1/sinks/s{i}/commit", b'{"wave":1}', {"Authorization": "Bearer " + kiosk})
            link.getresponse().read()

    list(ThreadPoolExecutor(32).map(take, range(32)))
    answer = c.call("/v1/sinks/daily/commit", {"wave": 1}, token=billing)
    print("expected 200 for another holder's first commit")
    print(f"got      {answer}; an admin's got {c.call('/v1/sinks/own/commit', {'wave': 1})[0]}")
    sys.exit(int(answer[0] != 200))
