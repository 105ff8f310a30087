# A checkpoint that waited for room made the leader spin

**Found by** a model tester of the fixes. The refusal of writes for a named sink brought it.

**How it showed.** Writes were refused for a sink, and a follower was rebooted. The leader made about 650 empty waves a second in place of 5. Those took the rest of the disks, and the sink got 410 after 50 s.

**Cause.** The rebooted node wants a checkpoint, so the leader hurried to the next wave. But that checkpoint had to wait for room, in every wave.

**Fix.** A checkpoint that waits for room is no reason to hurry.

**Test.** `storage/sink_loses_history_despite_the_guard`: 5 waves a second, and the history stays.
