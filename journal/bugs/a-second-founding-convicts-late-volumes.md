# Late volumes and a leftover `--found` mark intact folders as old

**Found by** a model tester of the operator's tools. 0.2.0 shows it too.

**How it shows.** All nodes start before the volumes with their folders and anchors are mounted, one still with `--found`. They found a second cluster. With the volumes back they log `folder_is_old`,
removing the anchors on disk does not help, and `recover` asks for `--accept-loss`.

**Cause.** In `Anchors::judge` the anchor in memory convicts the folder, though it names another cluster than both the folder and the anchor on disk.

**Fix.** The node [halts, names both clusters and marks nothing](../late-volumes-and-foundings.md).

**Not tried.** Such an anchor could make the node only wary. But the same is seen if a volume from before a restore comes back, and that folder is old indeed.

**Test.** `operator/late_volume_with_found_marks_intact_folders`.
