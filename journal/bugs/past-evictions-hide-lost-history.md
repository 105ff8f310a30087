# Past evictions hid the loss of a sink's history

**Found by** a model tester of the fixes. It came with [the count of evicted members](fewer-members-cost-a-sink-its-history.md), and was in no release.

**How it showed.** Of five nodes two were evicted and one was down. Other programs filled the other two disks, which deleted a named sink's history. The sink got 503 and was not listed, and writes got 429 in its name.

**Cause.** All evictions since the history began raise the number of disks that must have dropped it, here to all three. A node that is down reports nothing.

**Fix.** [Nothing owed is deleted](../owed-history.md) any more, so the count of evicted members is gone. With `history_disk_bytes`, half of the present members decide.

**Tests.** `storage/past_evictions_hide_lost_history`, also with `EVENT=budget`.
