# A node that was drained while it was down joins again (open)

**Found by** a model tester of the operator's tools.

**How it shows.** Started on its old folder, it becomes a replica and a keeper.

**Cause.** Only the node's own roster remembers a drain, and it never saw this one.

**Not tried.** It needs a record of drained nodes in the stored roster.

**Test.** `operator/drained_dead_node_joins_again`.
