# A short outage in a drain filled the disks

**Found by** a model tester, on real processes. One zone of three was down for 2 s while one node of twelve was drained. The other disks went from 39 to 87 of 96 MiB, and all writes were refused. Without a named sink, a day of history was deleted instead.

**Cause.** The largest useful `k` fell in the instant that members were not up, with no check of room. All history was cut again as whole copies, the old segments were given up, and nothing freed the copies.

**Fix.** A member counts as expected until it has been silent for 10 s, as it does for stripes. Only then may the limit on `k` fall, and only if every disk has room for both codes. Otherwise the drain waits. A new cut's `k` goes by the expected members too.

From version 7 on, room also means that no history on offer has to go, unless the absent members are due for eviction. The wide code stays unless the disk is crowded. Once all members are back, the leader names the waves whose first cut is ample by itself.
A node gives up each segment that has only narrow fragments of those, if it has their first cut too. It deletes that 2 s later, and only while the leader still finds the waves covered without it.

**What stays.** A narrow segment stays until its waves expire if the node lacks the wide fragment of one of them, or if the wide code is itself a cut by slot. Small refills share their segments with live waves, and stay too.

**Cost.** A drain beside members that have just failed ends up to 10 s later, and as much again after an election.

**Tests.** `narrow_codes` in the simulator's tests, and `only_a_narrower_code_needs_room`.
