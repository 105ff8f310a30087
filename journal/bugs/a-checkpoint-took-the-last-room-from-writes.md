# A checkpoint took the last room from the writes

**How it showed.** `storage/slow_reboot_of_minority_fills_disks EVICT_S=3` failed once in 16 runs. With seven of 15 nodes away, light writes stopped after 3 s. Each disk had gone from 9 to 13 MB, and a checkpoint was the last thing saved.

**Cause.** While renewal is put off, a checkpoint is written in whole copies and cannot raise the floor. Yet one was still due every 10 s, so that history could expire.
In twelve logged runs, which all passed, the first wrote up to 2.3 MB of the 5 to 6 that writes had. The failing run had no log, so that its checkpoint took 4 MB is inferred from the disks.

**Fix.** While renewal is put off, no checkpoint is due for the history's sake. One still is when a replay would be long, the log is large, or someone asks for it.
Eight runs of a debug build on a busy machine then passed. Six wrote no checkpoint while the nodes were away. In two, the work called for one of 3 MB near the end, so on slow machines the margin is still small.

**The rest of it.** Once waves had become cheaper, the script failed in half of its runs, and this time with logs. The load's last checkpoint now came ten batches before its end. So the one that the work called for,
with the nodes away, was too large. After that the leader waited for a whole checkpoint, which could not fit, and gave writes no credit though they had 5 MB of room.

While renewal is put off, no checkpoint would free any room. So writes now go on within their credit, and a checkpoint may take only half of it. Seven runs passed, each with a checkpoint that was too large.
