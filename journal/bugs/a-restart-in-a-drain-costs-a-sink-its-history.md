# A restart during a drain costs a named sink its history (open)

**Found by** a model tester of the clients' record.

**How it shows.** Five nodes with `history_disk_bytes` set are drained to three, which takes the history from a fifth of the budget to three quarters. The three are restarted in the second drain.
The sink's wave then gets 410.

**Cause.** Each step of a drain, and each new leader in it, writes all state again. Here that is 8% of the setting each time, and all of it is the sink's history.
In one traced run the log had reached 95% of the setting, with none of the old code left. The oldest history goes at 7/8 of it, as the manual says.

**Tried.** On the guess that the old code and the new lay side by side, segments that were about to be replaced did not count against the setting. All of 6 runs still failed, and that was undone.

**Not tried.** By reading: each node deletes its old fragments once it has the new ones itself (`log/store/replaced.rs`), and not once enough others have. That happens only
where the disk has no room for both. The survivors of a minority then hold either code, and one of the two suffices if the two `k` add up to at most one more than their number.
That holds whenever the new `k` is at most 2 and no survivor lacks both. It can fail in a large cluster that has shrunk by about half: with a `k` of 6 and then 3, two of seven survivors may have only the new code, and five only the old.
No script shows that. The leader would have to tell how far all who stay have the new code, and both codes would lie side by side for longer.

**Test.** `storage/drain_still_costs_a_sink_its_history`.
