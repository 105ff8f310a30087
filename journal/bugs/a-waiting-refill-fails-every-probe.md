# After an eviction beside a named sink, every node fails `/readyz` (open)

**Found by** a model tester of the operator's tools. It came with [the guard on refills](a-refill-cost-a-sink-its-history.md). 7880328 passes within 8 s, but loses the sink's history.

**How it shows.** A sink holds half of four disks or more, and the leader dies and is evicted. The other three fill to 87% and fail `/readyz` until the sink commits.
They serve reads and commits if asked directly, but a load balancer that goes by the probe would send them none.

**Cause.** Each turns down the rest of its larger share, which leaves a gap. `own_footing` calls a node no replica for a gap before its `since`, which an election or a restart raises.

**No fix was tried,** for lack of time. `/readyz` also tells a rolling restart that a node may go, and `replica` feeds `can_lose`. Such a node holds its history only in the old code, so calling it whole would overstate both.
The probe for clients would have to differ from that for restarts.

**Test.** `storage/waiting_refill_fails_every_probe`.
