# A restart during a drain costs a named sink its history

**Found by** a model tester of the clients' record.

**How it shows.** Five nodes with `history_disk_bytes` set are drained to three, which takes the history from a fifth of the budget to three quarters. The three are restarted in the second drain.
The sink's wave then gets 410.

**Cause.** Each step of a drain, and each new leader in it, writes all state again. Here that is 8% of the setting each time, and all of it is the sink's history.
In one traced run the log had reached 95% of the setting, with none of the old code left. The oldest history goes at 7/8 of it, as the manual says.

**Tried.** On the guess that the old code and the new lay side by side, segments that were about to be replaced did not count against the setting. All of 6 runs still failed, and that was undone.

**Fix.** A sink's history [goes only once the setting is exceeded](../owed-history.md) beside three shares of the state, and beside the segments that are about to be replaced.

**Test.** `storage/drain_still_costs_a_sink_its_history`.
