# A rotten stripe was never called lost

**Found by** a model tester.

**How it showed.** With a flipped bit in every fragment, `lost_stripes` stayed 0, no node was a replica, and the cache did not write the pages again.

**Cause.** Damaged files were listed as present, so the stripe stayed due for a repair that could not succeed.

**Fix.** A file that fails its checksum is no longer listed. Nor is one that the device has failed to read for ten minutes. Both stay on the disk, and count again after a good read.

**Cost.** None.

**Test.** `rot_counts_as_a_loss_and_a_failure_that_may_pass_does_not`.
