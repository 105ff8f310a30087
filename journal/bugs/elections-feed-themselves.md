# Elections feed themselves in a large cluster

**Found by** a benchmark on 1,000 nodes, and then by a model tester on one machine.

**How it showed.** 400 idle nodes took two of four cores. After an outage of 3 s they elected no leader for a minute or more, and had 253,000 sockets.

**Cause.** Three things opened connections from every node at once: bids, greetings, and searches for routes. That made bids and paths time out, which began more of each.

**Fix.** Each of them has [a budget](../budgets-for-recovery.md). Those nodes now write again within about 2 s of the outage's end. No message or rule of safety changed.

**Cost.** If the first 9 to 25 nodes in line are all lost, each further one adds 250 ms or more to a failover. Above 32 nodes, a rare route round a partial cut takes longer to find.

**Test.** `shared_host` in the simulator's tests.
