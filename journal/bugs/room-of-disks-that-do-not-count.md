# The leader counted the room of disks that save nothing

**Found by** seed 973, once it drew lent writers. It is the seed of `scenarios/open/lost-disks-need-the-smallest.toml`, and loans only shifted its timing.

**How it shows.** Five nodes with disks of 134 kB lose three disks and gain six nodes, beside a named sink that seldom commits. The two old disks fill up, and the only quorum needs them.
No wave is saved for 12 s, so the sink cannot even subscribe, which would free them.

**Cause.** Writes may take what a majority of the disks has beside the sink's history. That majority was drawn from all members, also those that had yet to count again, and from both sides of a joint roster as one.
Their disks were empty, so the leader saw 273,840 bytes to spare where a disk had 249,600.

**Wrong guesses.** The split of the credit between the leader and the shards, and a checkpoint's chunk that took the reserve. The chunk did come last, but the disks were already full.

**Fix** (`control/disks/forecast.rs`). The room is the most that a quorum of counting members has, on each side. Over 84 seeds of that scenario, 3 failed before and 1 after. That one, 1027, fails without any shards too, and was not traced.

**The simulator's operator** committed a sink only once half of the disks were short. The status also names a sink that keeps one member from its history, so the operator now heeds that too.

**Test.** `scenarios/regressions/room-of-disks-that-do-not-count.toml`.
