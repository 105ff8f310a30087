# A refill in larger shares cost a named sink its history

**Found by** a model that was fixing [the admission of drains](an-admitted-drain-never-ended.md).

**How it showed.** Four disks were a third full of a named sink's history, and one node was evicted. In 2 of 14 runs at between 25% and 55% the sink got 410, once where the new shares fitted.
From 38% on the disks failed, and filled to 93%, where history goes after 10 s.

**Cause.** By reading: a node deletes owed history that exceeds its budget, unless the leader has said that most disks are crowded. A refill takes them all there between two heartbeats.
And nothing stopped a refill before the last of the room.

**Fix.** The leader calls room scarce as soon as more than a minority have gaps, and says so at once (`control/ledger.rs`). A node turns down a refill that would exceed its budget beside what must stay.

**Tests.** `a_refill_does_not_take_the_room_of_what_is_owed`, and `storage/admitted_drain_takes_a_sinks_room` with `EVENT=evict`. That is a race, which failed only now and then before.

**Cost.** If the new shares do not fit, part of the history stays in its old code until the sink commits. The leader keeps offering it meanwhile.
