# With most disks full, a node with room gives no cause (open)

**Found by** a model tester of the operator's tools.

**How it shows.** It answers writes with 503 "not in touch with a leader and a majority".

**Cause.** `lacks_disks` needs the node's own disk to be full.

**Test.** `storage/most_full_disks_give_no_cause`.
