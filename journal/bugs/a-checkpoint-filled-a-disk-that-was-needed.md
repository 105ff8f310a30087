# A checkpoint filled a disk that every wave needed

**Found** by the simulator: `room-of-disks-that-do-not-count`, seed 973.

**It showed** as a cluster that saved nothing until a disk was enlarged, though the named sink was ready to commit.

**Cause.** Three of eight members were wiped, so each wave needed all of the other five. One of those had 5 KB left beside the sink's history, and writes were refused for that sink. The new leader still began a checkpoint of 9 KB, since checkpoints waited only for an *overdue* sink, which takes more than a minority of the disks. That disk then had no room for the wave with the commit.

**Fix.** No checkpoint begins whose part in the log alone exceeds the room beside a named sink's history, on the disks that a wave needs. Writes are refused for the sink by then, and the status warns of it.

**Cost.** In that state, nodes count again only after the sink's commit. The leader works out the disks' room once more in each review.

**Tests.** That scenario and seed, and `a_checkpoint_overruns_a_sink_only_once_writes_are_refused_for_it`.
