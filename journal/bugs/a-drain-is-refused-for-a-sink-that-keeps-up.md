# A drain is refused for a named sink that keeps up (open)

**Found by** a model tester of the operator's tools. 7880328 has no such check.

**How it shows.** State takes under a third of the disks. A node joins, and the drain of an old one gets 429 with the name of a sink that commits every second. About a second later it passes.

**Cause.** By reading: the join's checkpoints raise the floor, so the sink is behind that until its next commit. The drain then needs room for its states beside the old ones.

**No fix was tried,** for lack of time. The leader could answer 503 at first, and name the sink only if it stays behind.

**Test.** `storage/drain_is_refused_for_a_sink_that_keeps_up`.
