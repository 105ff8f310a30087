# A node was called slow beside a twin that had skipped the work

**Found by** the simulator, in `apart/flood.toml`, once checkpoints came in step with a load.

**How it showed.** With no fault, a node with six busy cells was called slow, and they all moved.

**Cause.** One of its cells had just got a new runner, from a checkpoint after the wave that the old one was still at. That runner was ahead and had run only empty waves, so it seemed 25 times as fast.

**Fix.** For 5 s after its start, or after a long job with a checkpoint's wave, a keyed runner reports that it may have passed a long wave. No twin is measured against it then. Plain cells are judged as before.

**Cost.** A node that crawls is found up to 5 s later, if only such twins show it.

**Test.** `apart::a_flood_is_refused_before_any_receipt_is_late_and_small_batches_get_through`, which failed without it.
