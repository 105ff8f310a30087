# Two webhooks turned an alarm off

**Found by** a model tester.

**How it showed.** Two connectors of one name first started together. One's old "off" came late and counted as new, and its "on" as a repeat.

**Cause.** Both found no snapshot begun, and each sent that of its own wave, under other idempotency keys.

**Fix.** Each offers its wave, waits 2 s, and sends the highest offer. Nobody offers once an offer is seen.

An exact agreement needs a compare-and-swap. A writer has one, but a webhook's token seldom may write. A commit only raises a position, and a drop erases it. So two can still differ if one's offer takes over 2 s while the other's snapshot is not yet delivered.

**Cost.** A webhook's very first start takes 2 s more.

**Tests.** None in CI, since the race needs many pairs of processes. The tester's script of 20 pairs passes.
