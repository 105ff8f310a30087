# Refills after rot filled a disk

**Found by** the simulator, in seeds 310778136 and 71001269. A node was no replica until a named sink committed, and the status named no sink.

**Cause.** Nothing tells which blocks name a damaged segment's blobs, so the waves of its neighbours are refilled too. The neighbours stayed. And sinks were listed only when most disks were crowded.

**Dropped on paper.** A node could skip the blobs that it has, but later rot of those would then leave no gap. It could delete its history and begin again, but that deletes sound copies on the leader's word alone.

**Built, and undone.** A neighbour went with the damaged segment if the same disk held all its waves again, and no block that still counted could name its blobs. A model tester lost a named sink's history by that.
Which extents were given up was not saved. After a restart, a kept neighbour counted again though its blob was gone, and the next rot deleted the sound refill as its duplicate. A full disk is the lesser harm, so nothing is deleted. [That fact is now saved](given-up-neighbours-counted-after-a-restart.md), but not for what was given up before version 5.

**Fixed in part.** A sink whose history is in the way of any member's refill is in `sinks_at_risk`.

**Tests.** `rot_upon_rot_leaves_no_history_twice` is expected to fail. `storage/second_rot_deletes_the_only_sound_copy` showed the loss. In `scenarios/regressions`: `refills-after-rot-fill-a-disk` and `owed-history-on-the-smallest-disk`.
