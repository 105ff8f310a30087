# A deleted segment brought back an old roster

A simulated node halted, saying that its folder was of an old copy that had run by itself. It was not. Nothing was lost, but it needed an operator.

Its disk had failed each sync for 17 s. Each try began a segment and deleted it again, up to number 104. The process restarted, saw none of those, and counted up to 54 in the same way, while the members changed twice.
Then the power went, and undid the deletions.

Opening takes the highest checkpoint of all records, but the roster of the *last*. That was now the first run's. An outgrown roster with a later checkpoint than a peer's is just what a fork looks like.
Our first guess was that the peer's checkpoint lagged its own roster. The packets showed the segment's number, 105, and so the cause.

| Option | Outcome |
|---|---|
| Opening keeps the newest roster | It mended the seed. But a folder that was mixed from two lives of a machine was then believed though it lacked something, so it was undone |
| The simulated disk syncs deletions when a process starts | A real node does sync its folder then, so it would take a disk that lies to show the bug. But the core should not rest on that, and the simulator would have become milder |
| **A number is used up only by a synced record** | Kept. The next try replaces the segment, and nothing is deleted. So no run's leftovers lie after a later run's records |

**Test.** `lives::what_an_earlier_run_failed_to_sync_brings_back_no_old_roster`.
