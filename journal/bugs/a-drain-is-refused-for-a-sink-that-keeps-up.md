# A drain was refused for a named sink that kept up

**Found by** a model tester of the operator's tools. 0.2.0 has no such check.

**How it shows.** State takes under a third of the disks. A node joins, and the drain of an old one gets 429 with the name of a sink that commits every second. About a second later it passes.

**Cause.** By reading: the join's checkpoints raise the floor, so the sink is behind that until its next commit. The drain then needs room for its states beside the old ones.

**Fix.** Only a sink that is behind the floor of 2 s ago counts against a drain. The checkpoints' times tell that, so a new leader knows it too.

**Test.** `storage/drain_is_refused_for_a_sink_that_keeps_up`.
