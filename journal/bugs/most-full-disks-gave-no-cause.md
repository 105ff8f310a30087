# With most disks full, a node with room gave no cause

**Found by** a model tester of the operator's tools.

**How it showed.** It answered writes with 503 "not in touch with a leader and a majority".

**Cause.** `lacks_disks` needed the node's own disk to be full.

**Fix.** Nodes report that their disk is full, and the leader's view tells all of them.

**Test.** `storage/most_full_disks_give_no_cause`.

**Left.** After a restart on disks too full to elect a leader, there is no view. The tester once saw 503 from every node then. A trial on three full disks gave 503 "this node has not yet joined its cluster" for all of its 12 s. The manual now says so.
