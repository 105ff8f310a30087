# Checkpoints that were taken to make room filled the disk

**Found by** the simulator.

**How it showed.** A lone node with shards and 1 MB of state on 4 MB saved no checkpoint again, and was never a replica (seed 11978858).

**Cause.** A shard's blob is kept until the last wave that may name it, up to 512 waves ahead, and with it its segment. Checkpoints share
those segments. A crowded disk brought one every 64 waves, each of which freed nothing and left one more copy of the state. After three, the
next had no room.

**Fix.** Each node reports the wave from which a checkpoint would free the last one. The leader takes none for room before that.

**Test.** `scenarios/regressions/checkpoints-for-room.toml`.
