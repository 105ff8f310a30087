# Abandoned stripes filled the disks

**Found by** a model tester.

**How it showed.** A steady load left 12 MB of dead stripes on disks of 50 MB. No checkpoint or backup ended any more.

**Cause.** The forecast of the state's growth left out pages that went straight into stripes, so writes took the checkpoint's room. The leader also counted a checkpoint's stripes twice once the disks reported them, and gave it up. Each try wrote stripes under new names, and only a saved checkpoint freed them.

**Fix.** The forecast counts stripes. The leader moves the horizon past the names that it has given up, without a checkpoint (`Stripes::disown`). A node measures its room as soon as its stripes change, and deletes history that nobody is owed to take a fragment.
A checkpoint is given up for the reports only if members have gone, or a sink's history is at stake. One that was too large with stripes is tried without them, and a write that finds no room takes that of the cache of pages.

**Failed attempt.** With only the first three, one cluster of five still took no backup, though it had no dead stripe. Other runs showed failed stripes whose pages were charged again as blobs.

**Cost.** Writes are refused a little earlier on small disks.

**Test.** The model `catalog --without disowning`, and `stripes_that_are_given_up_are_condemned_without_a_checkpoint`.
