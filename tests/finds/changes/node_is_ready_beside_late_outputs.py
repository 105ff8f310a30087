"""A reactor takes many seconds for one wave, while another is on time. A node whose outputs are late must not be `ready`.
In the control there is no other reactor.
"""

from lib import *


def test() -> int:
    inputs = ["work"] if CONTROL else ["work", "idle"]
    c = Cluster(list(map(source, inputs)), [reactor(f"of/{it}", "digest", [it], rounds=2**32 - 1) for it in inputs])
    c.write(("work", 1))
    status = until(lambda: (it := c.status(1)).get("output_age_ms", 0) > 3500 and it, 20, "late outputs")
    return judge(f"ready, while it is {status['health']} with outputs over 3.5 s old", False, status["ready"])


main(test)
