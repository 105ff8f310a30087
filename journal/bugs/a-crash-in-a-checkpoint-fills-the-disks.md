# A crash in a checkpoint of all the state filled the disks

**Found by** a model developer, while mending [steady writes that filled the disks](steady-writes-filled-the-disks.md).

**How it showed.** On disks of 3 times the state, all nodes were killed when a checkpoint had written most of it again. No later checkpoint fitted, until someone made room.
Crashes in a row did the same to larger disks.

**Cause.** The blobs of a checkpoint that was given up lie after the floor, in segments with acknowledged blocks. Only a later checkpoint freed them.
A new leader also wrote again a checkpoint that was whole in its log, if no node had heard that it was saved.

**Fix.** A new leader starts from the last checkpoint that is whole in its log. Once it has saved a wave of its own, no other can be completed any more, and its heartbeats say so.
A node with over a quarter of its room after the floor then *sweeps* each segment of which such blobs take a quarter (`log/store/sweep.rs`). It writes the segment again without their bytes,
takes the old one out of both anchors, and then deletes it. The blobs stay as empty ones, because blocks may name them, and a repair or a backup must find all that a block names.

**Weighed.** Segments that hold only blobs need two open segments, or a new one for each turn. Going on with the same checkpoint needs keys that follow from the content.

**Found on the way.** By reading: with a state near 4/9 of the disk, a whole checkpoint could leave no slack, so that the next followed at once. The log now calls for one only
after a 64th of the state was written. With that, room is kept for as long as a whole checkpoint fits, and not only up to 4/9.

**Tests.** `storage/crash_in_a_checkpoint_fills_the_disks`, which now kills three times and cannot run if a kill misses.
`a_sweep_frees_only_the_blobs_that_are_given_up_wherever_the_node_is_stopped`. `checkpoints-cut-short.toml` checks the promises beside sweeps.
It passes without them too, since the simulator enlarges such a disk. `checkpoints_that_are_cut_short_do_not_fill_the_disks` has fixed disks, and failed in 8 of 24 seeds without sweeps.

**Cost.** Where states are in blobs, a new leader's first checkpoint waits for one saved wave. Heartbeats have two more numbers. No stored format changed.

**Left.** If the copy of a segment rots, a block in an earlier segment that names one of its batches is not refilled on that node.
