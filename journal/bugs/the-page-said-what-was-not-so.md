# The page said six things that were not so

**Found by** a model tester of the page, in Chromium.

| What it said | Cause | Fix |
|---|---|---|
| "No input changed", of a reactor whose inputs an explanation had no room for | it ignored `left_out` | it goes by the same rule as `wavefront explain` |
| "led by n0", as if live, after n0 was killed | that line was never marked stale | it greys out with the figures |
| "cleared", of an alarm that an edit had removed | any alarm that was no longer listed counted as cleared | `/v1/alarms` names its graph. The row goes at once, or says "graph changed" while it is pointed at |
| "catching up" or "leader", of a node whose disk fails | it never read `disk_failing` | it has the states of `wavefront status` |
| "does not answer", while one typed during a stall | each key stroke sent a request, and those took all six of the browser's connections | a request ends the one that it replaces. The graph's filter and explanations had the same fault |
| "0 reactors" on every card, without a leader | it showed the count that only a leader knows | a dash |

The page and `wavefront status` also told the node that answers by its name, and now do by its id.

**Cost.** None.

**Tests.** `tests/monitoring/test_truth.py`, in Chromium on real nodes. For the first it shortens a real explanation, and for the fifth the browser holds the requests back.
