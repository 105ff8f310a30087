# After an eviction beside a named sink, every node fails `/readyz`

**Found by** a model tester of the operator's tools. It came with [the guard on refills](a-refill-cost-a-sink-its-history.md). 0.2.0 passes within 8 s, but loses the sink's history.

**How it shows.** A sink holds half of four disks or more, and the leader dies and is evicted. The other three fill to 87% and fail `/readyz` until the sink commits.
They serve reads and commits if asked directly, but a load balancer that goes by the probe would send them none.

**Cause.** Each turns down the rest of its larger share, which leaves a gap. `own_footing` calls a node no replica for a gap before its `since`, which an election or a restart raises.

**Fix.** A node that has every wave in some code, and has turned down a refill for a sink, passes `/readyz`. It is still no `replica`, so `can_lose` shows the lack.
One that also missed waves fails the probe, which stops a rolling restart at its first node.

**Test.** `storage/waiting_refill_fails_every_probe`.
