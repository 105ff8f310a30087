# A crash in a checkpoint of all the state fills small disks (open)

**Found by** a model developer, while mending [steady writes that filled the disks](steady-writes-filled-the-disks.md).

**How it shows.** On disks of 3 times the state, all nodes are killed when a checkpoint has written most of it again. No later checkpoint fits, until someone makes room.

**Cause.** The blobs of a checkpoint that was given up lie after the floor. Only a later checkpoint frees them.

**Partly mended.** From 3.5 times the share on, the leader keeps room for one whole checkpoint that is given up, beside the one that follows it.

**Weighed, and not tried.** Deleting those blobs means deleting segments after the floor. They also hold blocks that were acknowledged, and the anchors and summaries would take the
deletion for a lost disk. Going on with the same checkpoint needs keys that follow from the content, a new leader that takes over a collection, and nodes that acknowledge a blob
which they have only read back. A mistake in either could lose acknowledged writes.

**Test.** `storage/crash_in_a_checkpoint_fills_the_disks`.
