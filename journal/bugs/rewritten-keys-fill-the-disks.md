# New values for the same keys filled the disks

**Found by** a model tester of the clients' record.

**How it shows.** 400,000 keys take 3.0 MB when they are first written, and each disk has 11 MB. Random keys then get new values. The state grows to over 5 MB,
and writes get 429 with "disks are full" until someone makes room.

**Cause.** A table keeps replaced rows until they are merged. The status counts them, but an operator who sizes the disks by a first backup does not expect them.
Such writes touch nearly all pages between two checkpoints, so each writes nearly all state again. That needs room for the state twice.

**Tried.** The leader kept no room for a whole checkpoint once the state took 4/9 of a disk. It now does for as long as one fits. Writes then stopped after
481,600 updates in place of 289,600, in one run each. Freeing replaced blobs sooner cannot help while one checkpoint replaces nearly all.
Keeping room for the next whole checkpoint when writes are admitted did not help either: the state twice is more than the disk.

**Fix.** Tables and packs [keep fewer dead bytes](../owned-room.md#rewritten-keys).

**Test.** `storage/rewritten_keys_fill_the_disks_for_good`.
