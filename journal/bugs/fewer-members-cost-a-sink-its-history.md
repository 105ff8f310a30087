# A drain or an eviction beside full keepers cost a named sink its history

**Found by** a model tester of the operator's tools. 0.2.0 loses it too.

**How it showed.** Of 11 equal disks the five keepers' were 86% full and the others 33%. The status was `healthy`. After a drain or an eviction of one of the others, the sink got 410 at once.

**Cause.** The keepers were a minority, and so had left the sink's oldest history to the others. Among ten they are no minority. The leader then let go of all that they had dropped, though five nodes still had it.

**Fix.** For a drain, a node that has dropped what a sink is owed lacks room, so the drain is refused if those would be no minority.
In the count that gives up a sink's history, members that were evicted since the history began still count (`control/retention.rs`). Writes then get 429 until the sink commits.

**Not tried.** Giving up that history only when fewer than `k` nodes have it. Large checkpoints wait for the sink, so half of the disks could fill with waves that nothing frees.

**Tests.** `storage/drain_beside_full_keepers_costs_a_sink`, also with `EVENT=evict`.

**Cost.** One more kind of drain waits for a sink. After such an eviction, writes stop where they went on without the sink's history.

**Since then.** [Nothing owed is deleted](../owed-history.md) any more, which replaced this fix and closed the following. For the reason above, the history still goes once a quarter of each of those disks cannot be deleted without a checkpoint. That takes a large state, or a long time of waves without writes.
Nothing warns while only a minority has dropped it.
A model tester of the fixes showed this with 200,000 keys on 11 disks of 16 MB, from `healthy`. The state need not be large, since the keepers hold the log since it in whole copies.
`storage/eviction_beside_large_state_costs_a_sink` showed it in 7 of 8 runs.
