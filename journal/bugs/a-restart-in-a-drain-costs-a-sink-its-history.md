# A restart during a drain costs a named sink its history (open)

**Found by** a model tester of the clients' record.

**How it shows.** Five nodes with `history_disk_bytes` set are drained to three, which takes the history from a fifth of the budget to three quarters. The three are restarted in the second drain.
The sink's wave then gets 410.

**Cause,** by reading only. The old code and the new lie side by side for a while, and reach the step at which the oldest history goes. Which segments are about to be replaced is known only in memory.

**Not tried.** Also by reading: each node deletes its old fragments once it has the new ones itself (`log/store/replaced.rs`), and not once enough others have. That happens only
where the disk has no room for both. Until the others catch up, a wave may then need more than a majority of the disks. No script shows that.

**Test.** `storage/drain_still_costs_a_sink_its_history`.
