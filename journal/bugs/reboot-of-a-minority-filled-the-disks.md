# A reboot of a minority filled disks of the documented size

**Found by** a model tester of storage.

**How it showed.** Seven of 15 nodes rebooted. All disks filled, and no write was acknowledged again.

**Cause.** A rebooted node is *returning*, and has all state written anew. Returning nodes did not count for blobs, so `k` fell to 1, and
each node was sent the whole state.

**Fix.** A returning run counts for a blob. It is left out of a block's quorum because it may have forgotten a promise, and a blob is of no
term. A state's `k` also stays what it is with all members up, for as long as enough are up to save it, and is not lowered for answers that
are only slow.

**Test.** `crates/sim/tests/room.rs`, `a_share_of_the_state_grows_only_once_over_a_quarter_are_away`, and
`tests/finds/storage/reboot_of_minority_fills_disks.py`.

**Cost.** While some members are down, a checkpoint waits for more of the rest than it did.

**Left.** With over a quarter of the members down, what is written meanwhile takes more than the usual share, up to a whole copy. No smaller
share would survive a minority. Renewal [waits for them](a-slow-reboot-filled-the-disks.md) if the disks lack room for that.
