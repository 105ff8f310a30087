# A drain beside two dead nodes left history that a minority could take along

**Found by** a model tester who checked a record of clients' requests.

**How it showed.** Of eight nodes two were dead and three were drained. Two lost disks of the five then cost a named sink its history. Seed
11779875 showed the same.

**Cause.** A leaver could go while a whole minority of those that stay lacked the history. Codes allow for only one that lacks it.

**Fix.** Each node reports the largest `k` that it holds. A leaver stays until enough of the others have the history for that `k` to outlive
a minority. Meanwhile the view names the `k` that those who are up can bear. Wider fragments count as gaps, and the leader cuts them again.

**Test.** `tests/finds/record/drain_beside_dead_nodes_loses_history.py`, and `scenarios/regressions/drain-beside-dead-nodes.toml`.

**A first attempt** only waited. Drains beside nodes that were gone for good then never ended (seed 2007).

**Cost.** Such a drain writes the history again, in larger shares. Past 32 nodes it [waited instead](a-large-cluster-put-off-a-drain.md) at first.
