# A join waited for a failing disk

**Found by** the simulator (seed 530007788). With 9 of 26 nodes dead and one more disk failing, two newcomers never joined.

**Cause.** The stripes' handover excused only silent members. One that answered, and could store nothing, was waited for without end.

**Fix.** A join [keeps the count whatever the old members have](../proof-before-loss.md#silent-members). So it also excuses a disk that has failed for 20 s, for the fragments that this lacks. Drains and evictions still wait for it.

**Cost.** None.

**Test.** `only_a_join_does_without_a_disk_that_keeps_failing` and `join-beside-a-failing-disk.toml`.
