# A sink of alarms kept old ones

**Found by** a model tester, in 0.4.0.

**How it showed.** With `only`, keys stayed in alarm after an edit made their signal plain. And while no alarm was on, a sink gave no snapshot, so a restarted consumer never cleared its list.

**Cause.** The node took a plain signal for key 0 of the same signal. The clients dropped all empty frames.

**Fix.** The node notes whether the reader has the signal as keyed, and assumes nothing once that changes. The clients give every snapshot.

**Test.** `clients/python/tests/test_filtered_sinks.py`.
