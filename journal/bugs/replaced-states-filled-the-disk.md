# States that were long replaced filled the disk

**Found by** the simulator.

**How it showed.** A lone node with shards and 1 MB of state on 4 MB saved no checkpoint again, and was never a replica (seed 11978858).

**Cause.** A shard's blob is kept until the last wave that may name it, up to 512 waves ahead, and with it its segment. Checkpoints shared
those segments, so each within that span left one more copy of the state. After three, the next had no room.

**Fix.** While a disk holds such blobs, state that comes in a bulk of half a segment or more gets a segment of its own.

**Test.** `a_replaced_state_is_not_kept_for_batches_that_may_yet_be_named`, and `scenarios/regressions/replaced-states.toml`.

**A wrong guess.** That the leader took those checkpoints to make room. Having it wait for the blobs' dates changed nothing in seed 13 of
that scenario, and was taken out again.

**Cost.** Two more syncs for each such bulk.
