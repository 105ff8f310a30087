# A node that had lost old segments was a replica before it had them back

**Found by** a model tester of storage.

**How it showed.** Three nodes lost their old segments in turn, each once all were replicas. A named sink got 410.

**Cause.** A gap counted only if it lay before the member's last change in the roster. Damage before the floor leaves a restart verified,
which changes nothing there.

**Fix.** A gap also counts if it lies before the checkpoint that the node started with, or before damage that it has found since.

**Test.** `damage_becomes_a_gap_while_the_node_runs` in `log/store/tests.rs`, and
`tests/finds/storage/rotten_node_is_replica_without_history.py`.
