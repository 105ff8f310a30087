"""http.md: a repeat gets its first receipt. A batch has an int beyond 2^53, and its source then becomes a float.
A writer that got `sequence_reused` for the repeat would count the batch twice.

In the control the int is small.
"""

from lib import *


def test() -> int:
    c = Cluster([source("stamp")], [], nodes=1)
    batch = {"writer": "w", "seq": 1, "updates": [{"source": "stamp", "value": 5 if CONTROL else 2**60 + 1}]}
    receipt = c.must("POST", "/v1/write", batch)
    c.must_edit(sources=[source("stamp", type="float")], drop_state=["stamp"])
    return judge("the repeat's answer", (200, receipt), c.firm("POST", "/v1/write", batch))


main(test)
