# Fewer members had no room for the state

**Found by** a model tester.

**How it showed.** Four nodes had four times their share. After one was drained or evicted, writes got 429 for good, and no node could join.

**Cause.** A drain was checked for room only beside a named sink, and an eviction never. Three nodes each hold all of the state.

**Fix.** Such a drain is refused with the room that it needs. Evictions stop at the size whose shares still fit.

**Cost.** A dead member stays listed until there is room, or a newcomer.

**Test.** `a_drain_that_cannot_fit_tells_the_room_that_it_needs`.
