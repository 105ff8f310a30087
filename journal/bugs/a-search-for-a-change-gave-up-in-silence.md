# A search for a key's change gave up in silence

**Found by** a model tester, in 0.4.0.

**How it showed.** A keyed alarm had "no change on record", though its wave was kept.

**Cause.** The search ends after 17 checkpoints, and its answer did not say so.

**Fix.** The answer has `unsearched`. The page offers to look further back, and the command names that wave.

**Test.** `tests/monitoring/test_keyed_truth.py`.
