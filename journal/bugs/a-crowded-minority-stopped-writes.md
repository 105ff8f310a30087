# A minority of nearly full disks stopped all writes

**Found by** a model tester of the fixes. [Keeping room for the next checkpoint](a-sink-and-a-large-state-fill-the-disks.md) brought it.

**How it showed.** Another program took all but 1 MB of two disks of five. Every write got 429 for as long as that was watched, while the status was healthy.

**Cause.** A blob with a `k` of 2 needs four disks of five, so the leader refused writes by the second fullest, just before that was full. It thus never failed, and `k` never fell.

**Fix.** If the disks for the present `k` have no room, the leader goes by the largest `k` for which enough others have.

**Test.** `storage/crowded_minority_stops_writes`, also with `DEAD=1`.
