# A backup that is read slowly breaks off (open)

**Found by** a model tester of the core.

**How it showed.** A backup of 35 MB was read at 3 MB/s, under 35,000 updates a second on small disks. It broke off in 5 of 8 tries.

**Cause.** A node reads each page from the history when the client has taken the last, and nothing keeps the history for it. Once the checkpoint is gone, so is the rest of the backup.

**Open.** No fix was built. These were weighed:
- Keeping the history for a download, as for a named sink. On the disks where this shows, a slow reader would then stop the writes.
- Having the node copy the backup to its own disk at full speed. That takes room for all of the state, on one node.

No broken file is kept or accepted. Until then, make the backup near the cluster, and copy the file.

**Test.** `tests/finds/input/slowly_read_backup_breaks_off.py`, which is expected to fail.
