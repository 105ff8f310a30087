# Refills after rot filled a disk

**Found by** the simulator, in seeds 310778136 and 71001269. A node was no replica until a named sink committed, and the status named no sink.

**Cause.** Nothing tells which blocks name a damaged segment's blobs, so the waves of its neighbours are refilled too. The neighbours stayed. And sinks were listed only when most disks were crowded.

**Dropped on paper.** A node could skip the blobs that it has, but later rot of those would then leave no gap. It could delete its history and begin again, but that deletes sound copies on the leader's word alone.

**Fix.** A neighbour goes with the damaged segment if the same disk holds all its waves again, in the same cut or whole, and no block that still counts can name its blobs. Others stay until they expire.
A sink whose history is in the way of any member's refill is in `sinks_at_risk`.

**Tests.** `rot_upon_rot_leaves_no_history_twice` and `a_refilled_neighbour_stays_while_a_later_block_names_its_blob`. In `scenarios/regressions`: `refills-after-rot-fill-a-disk` and `owed-history-on-the-smallest-disk`.
