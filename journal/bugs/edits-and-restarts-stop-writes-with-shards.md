# Edits beside a restarting follower stopped all writes, with shards on far links

**Found by** a model tester of the fixes.

**How it showed.** Five nodes with two shards had links of 80 to 100 ms. One client edited in a row, and a follower restarted shortly before each edit took effect. No write was acknowledged for 17 to 23 s of 25.

**Cause.** [The writers' turn](edits-stop-writes-with-a-shard.md) after an edit was a span of time with room for one attempt. A new roster voided that attempt, and the next edit the one after.
The roster's own pause counted only changes that were under a second apart.

**Fix.** Each gateway reports whether a new roster or program has made its batches start again, with no answer since. While one does, the turn goes on, and the roster's pause lasts as long as an attempt takes on those links.
Both rules are in `control/turn.rs`. A gateway that reaches no shard holds up an edit by 5 s at most, counted from the edit before.

**Still open.** Another tester slowed each sync by 150 ms, and restarted two followers in turn, one every 0.5 s. Writes stopped for 5.6 to 9.6 s, as on 0.2.0.
The 503 for a batch that was packed for the last program counted as the writers' answer, and no longer does. Two runs then had waits of 3.4 and 5.7 s. What causes the rest is not shown.
`operator/edits_and_two_restarting_followers_stop_writes` shows it now and then.

**Cost.** Edits in a row wait for writers: that run made 13 in place of 18. A report is one byte longer.

**Test.** `record/edits_and_restarts_stop_writes_with_shards`: the longest wait was 23.6 s without the fix, and 2.0 s with it.
