# The page blamed its node for a stall

**Found by** a model tester, in 0.4.0.

**How it showed.** While outputs stalled, the page said that its node did not answer.

**Cause.** Waiting panels took all six connections of the browser, so the status was never asked for.

**Fix.** The panels take turns on five.

**Test.** `tests/monitoring/test_keyed_truth.py`.
