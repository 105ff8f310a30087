# A node with a small disk was no replica after a restart

**Found by** a model tester of the operator's tools. It came with [the guard on refills](a-refill-cost-a-sink-its-history.md), and was in no release.

**How it showed.** With disks of 24, 24 and 12 MB and a sink that held 71% of the larger, the third node was still catching up 62 s after a restart.

**Cause.** A start forgets which history the node has left to the others, so it took that for a gap. It used to learn better by taking the refill and deleting again, but now turned the refill down.

**Fix.** A node whose log is past 15/16 of its budget, and has nothing of the first wave that is owed, counts the waves before its oldest as dropped. That needs nothing new in the folder.

**Not tried.** Counting any refill that is turned down as dropped. After an eviction all nodes may turn one down, and the leader would then give up the sink's history.

**Tests.** `storage/small_disk_is_no_replica_after_restart`, and `a_small_disk_knows_after_a_start_what_it_has_left_to_the_others`.

**Since then.** [Nothing owed is deleted](../owed-history.md) any more, and this fix is gone. Such a disk is full until the sink commits, and says so.
