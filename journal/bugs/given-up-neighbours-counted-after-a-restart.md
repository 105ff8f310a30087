# Given-up neighbours counted again after a restart

**Found by** a model tester, also on 0.4.0. Two of three nodes in turn lost an old segment, were refilled, restarted, and lost the refill. They stayed replicas. When the third lost its disk, a named sink got 410.

**Cause.** A lost segment's neighbours are given up, since their blocks may name its blobs. That was known only in memory. Once the segment was replaced, a restart made them count again without those blobs, and they hid the gap that the lost refill left.

**Fix.** Giving up leaves a tombstone: the segment, the byte and the wave. Once the segment that caused it is gone, every summary carries it, beside the replaced segments. It goes with its own segment.

**Dropped on paper.** A start could work out the neighbours from the replaced segments, with no new byte. But that list has swept segments too, whose neighbours are sound, and a refill may lie in a neighbour. Restarts would open false gaps, on all nodes at once.

**Cost.** About ten bytes in each summary for each given-up segment, from version 5 on. A node that replaced a segment and restarted before version 5 has no tombstones for it. It keeps the flaw until that history expires or it is refilled from an empty folder.

**Tests.** `the_neighbours_of_a_damaged_segment_stay_given_up_after_a_restart`, the same for an outdated segment, and `storage/second_rot_deletes_the_only_sound_copy --refill`.
