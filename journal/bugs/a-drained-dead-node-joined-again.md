# A node that was drained while it was down joined again

**Found by** a model tester of the operator's tools.

**How it showed.** Started on its old folder, it became a replica and a keeper.

**Cause.** Only the node's own roster remembered a drain, and it never saw this one.

**Fix.** The roster lists the drained nodes, each with the first version that was without it. A greeting has the version of the node's roster.
A node whose roster is from before its drain is sent away like any leaver, and ends with status 0. One with an empty folder joins as a new node.

**Test.** `operator/drained_dead_node_joins_again`.

**Cost.** The roster of format 3 has one more list, of the last 512 drained nodes.

**Left.** Earlier releases kept no list of drained nodes. Such a node looks like an evicted one that was dismissed, which must be let in again. So a node that they drained while it was down still joins.
No fix was tried. Another model tester of the operator's tools showed it: `operator/node_drained_before_upgrade_joins_again`.
