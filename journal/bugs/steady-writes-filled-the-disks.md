# Steady writes filled the disks for good

**Found by** a model tester of the operator's tools.

**How it showed.** Three nodes held 16 MB in tables, on disks of 54 MB, and 3,000 rows a second were rewritten. Within a minute the disks filled in a checkpoint. No later one was saved, also after a restart.

**Cause.** Nothing after the floor can be deleted, and no checkpoint looked at the room. In one run the checkpoints after the floor wrote 20, 6 and 17 MB, and the next did not fit.
The tables had grown to 20.5 MB with rows that were replaced and not yet merged.

**Fix.** Nodes report how much of their room is free of what the floor holds. The leader keeps room for a whole checkpoint, and a margin (`control/space.rs`). Any other
checkpoint has an allowance. A writer packs its state, and asks before it stores more than a small part of that. If the answer is no, the checkpoint is given up and a whole one follows at once.

**Weighed.** Without asking, the leader must assume that all of the state has changed, and every checkpoint on such disks would be whole.

**Found on the way.** A backup got 410 when the history passed the wave in which it was asked for, before it had its checkpoint. It now takes the later one.

**Test.** `storage/steady_writes_fill_the_disks_for_good`, and `whatever_is_allowed_leaves_room_for_a_whole_checkpoint`.

**Cost.** Where the state takes over a sixteenth of a disk, a checkpoint waits for the nodes' reports after the last. A large write costs a round trip.
On disks of under about 4.5 times the share, state is renewed all at once, and not bit by bit. A backup that is still being read then can break off.

**Left.** [Rewritten keys](rewritten-keys-fill-the-disks.md) make a state larger.
