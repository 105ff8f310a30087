# The cluster was "healthy" while writes were refused

**Found by** a model tester, in 0.4.0.

**How it showed.** With full disks, or four batches in five refused for overload, the status had no problem.

**Cause.** The verdict did not look at refusals.

**Fix.** It is `degraded` while the leader wants no writes, and on a node that has refused most batches of 5 s. Fewer refusals are only how fast writers are slowed.

**Test.** `a_node_that_refuses_most_batches_is_not_healthy` and `full_disks_are_a_problem`.
