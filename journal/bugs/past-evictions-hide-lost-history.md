# Past evictions hid the loss of a sink's history (open)

**Found by** a model tester of the fixes. It came with [the count of evicted members](fewer-members-cost-a-sink-its-history.md), and was in no release.

**How it showed.** Of five nodes two were evicted and one was down. Other programs filled the other two disks, which deleted a named sink's history. The sink got 503 and was not listed, and writes got 429 in its name.

**Cause.** All evictions since the history began raise the number of disks that must have dropped it, here to all three. A node that is down reports nothing.

**No fix was tried.** The change was kept, since without it one eviction takes a sink's history.

**Tests.** `storage/past_evictions_hide_lost_history`, also with `EVENT=budget`.
