# A short outage in a drain filled the disks

**Found by** a model tester, on real processes. One zone of three was down for 2 s while one node of twelve was drained. The other disks went from 39 to 87 of 96 MiB, and all writes were refused. Without a named sink, a day of history was deleted instead.

**Cause.** The largest useful `k` fell in the instant that members were not up, with no check of room. All history was cut again as whole copies, the old segments were given up, and nothing freed the copies.

**Fix.** A member counts as expected until it has been silent for 10 s, as it does for stripes. Only then may the limit on `k` fall, and only if every disk has room for both codes. Otherwise the drain waits. A new cut's `k` goes by the expected members too.

**Cost.** A drain beside members that have just failed ends up to 10 s later, and as much again after an election.

**Tests.** `narrow_codes` in the simulator's tests, and `only_a_narrower_code_needs_room`.
