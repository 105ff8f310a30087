# A drain cost a named sink its history, though the new shares fitted

**Found by** a model tester of the fixes.

**How it showed.** A sink's history took 31% of each node's budget. After a drain from four nodes to three, or of one of six beside two dead ones, the sink got 410.

**Cause.** The history was cut again for fewer nodes, into shares of 62%. The old fragments stayed beside the new ones, and the oldest waves went to make room.

**Fix.** If both would crowd the disk, a segment that is mostly in too wide a code is given up like a damaged one (`log/store/replaced.rs`). It is still read, and is deleted
once the refill has replaced all that rests on it. Until then it does not count towards what makes the leader let go of history.
Each summary lists the replaced segments, so that a start does not take them for lost.

**Failed attempt.** Looking for such segments once a second, and counting them as history until they went, still lost the oldest waves: the whole refill took 1.5 s.

**Test.** `operator/drain_costs_a_sink_its_history`, also with `--four`.

**Cost.** On such a disk the small waves of those segments are refilled too. Each node deletes by its own progress, so for a moment the history may lie on two sets of nodes in two codes.
