# A second upgrade from 0.1.0 calls all disks damaged (open)

**Found by** a model tester of the operator's tools.

**How it shows.** After going back to 0.1.0 by a restore into emptied folders, the next upgrade needs `--accept-loss`.

**Cause.** By reading: 0.1.0 knows no anchors, so those of the first upgrade stay, and are taken for the restored folders' own.

**Not tried.** Removing the anchors on the way back avoids it.

**Test.** `operator/second_upgrade_calls_disks_damaged`.
