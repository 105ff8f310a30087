# A cluster that was restored on equal disks took no write

**Found by** a model tester.

**How it showed.** 50 MB of old readings were restored on disks of 100 MB. Every write got 429.

**Cause.** The founder put all pages into blobs, which need three times their room, and a stripe had to fit beside them.

**Fix.** The founder writes stripes, and the first checkpoint has their catalog (`control/stripes/founding.rs`). If members are away for 10 s, it takes a narrower code. With a node of 0.4.0 among the founders it writes blobs, since that cannot tell what it holds.

**Cost.** A restore may wait 10 s for a node that fails meanwhile.

**Test.** `every_disk_is_lost_or_rots_in_turn_and_every_reading_is_still_there_and_in_a_backup`.
