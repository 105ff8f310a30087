# A second upgrade from 0.1.0 called all disks damaged

**Found by** a model tester of the operator's tools.

**How it showed.** After going back to 0.1.0 by a restore into emptied folders, the next upgrade needed `--accept-loss`.

**Cause.** 0.1.0 knows no anchors, so those of the first upgrade stayed, and were taken for the restored folders' own.

**Fix.** An anchor is dropped if the folder was last written in format 1, is of another cluster, and has a checkpoint past all of the anchor's waves.
A restore begins at such a wave. The other cluster's id alone would not do: an old copy from before a restore has one too, and must still count as old.

**Test.** `operator/second_upgrade_calls_disks_damaged`.
