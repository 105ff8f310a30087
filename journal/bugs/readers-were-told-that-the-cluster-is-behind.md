# Readers were told that the cluster is behind

**Found by** a model tester.

**How it showed.** A reader past a node's limits got 429 with "the cluster is behind", while the cluster was healthy.

**Cause.** Readers shared the writers' refusal.

**Fix.** They have one of their own, which names the cause. Its status and code are the same.

**Cost.** None.

**Tests.** Those of the limits in `serve/hub/tests.rs`.
