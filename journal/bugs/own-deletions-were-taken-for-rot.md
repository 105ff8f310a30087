# A node took its own deletions for rot

**Found by** a model tester, and by the simulator (seed 530007830). After a restart, a small disk logged `history_rotted`. In the seed it then filled up, and the node was no replica for a minute.

**Cause.** Only memory knew what had been deleted for lack of room. The next run gave up the neighbours of those segments, and was refilled with what it still had.

**Fix.** From version 5 on, a summary notes the waves that were dropped, and those that go next. A missing segment that this explains stays with the others. If the disk has grown, it is refilled without a warning.
To sync a note before each deletion would be exact, but a full disk must delete before it can write. So the forecast counts only for waves that no named sink is owed.

**Cost.** Up to 30 bytes for each segment of a crowded disk. A real loss of a segment that was about to go is not reported. A crash between an unforeseen deletion and the next record is still called rot.

**Test.** `a_restart_tells_its_own_deletions_from_a_loss`, `own-deletions-taken-for-rot.toml` and `storage/small_disk_calls_its_own_deletions_rot`.
