# A fixed tick, or waves clocked by load

## The problem
Short waves cut the wait, and each costs a sync and messages on every node. No one length suits 5 nodes and 150.

## What was tried
32 cores, with `benchmarks/run.py CASE,fixed_tick_us=N`. Where one figure stands, there was one run.

| Load | Waves | p50, ms | p99, ms | Cores |
|---|---|---|---|---|
| the storm on 5 nodes | every 0.5 ms | 1.9, 1.8, 1.7 | 3.6, 3.2, 3.1 | 6.9, 6.2, 6.2 |
| | every 1 ms | 2.1 | 3.4 | 4.1 |
| | every 5 ms | 5.1, 4.8, 4.8 | 8.0, 7.6, 7.6 | 2.0, 1.8, 1.8 |
| | by load, at least 100 µs a node apart | 1.8 | 3.8 | 6.5 |
| | by load, and 400 µs more | 2.1, 2.1, 2.0 | 3.7, 3.5, 3.3 | 4.4, 4.3, 4.2 |
| the storm on 150 nodes | every 8 ms | 11 | 21 | 11.2 |
| | by load (15 ms) | 16, 18, 16 | 29, 26, 25 | 7.0, 7.2, 6.4 |
| 20 million a second on 5 nodes | every 0.5 ms | 12, 9, 47 | 25, 22, 164 | 15.4, 16.3, 9.2 |
| | by load (3 ms) | 10, 10, 8 | 29, 25, 18 | 11.3, 11.4, 11.6 |

The host was short of CPU in the run with 164 ms.

## The choice
By load. A tick that is tuned to one case is as good there, but the 1 ms that suits 5 nodes is eight times the pace at which 150
nodes already take 11 cores. The first floor was a guess, and too low for small clusters: beyond 1,000 waves a second, more
waves bought 0.3 ms of median and no p99, for half as much CPU again.

At 40 million a second, waves grow to 30 ms and more, and we suspected the pace of feeding on itself. It does not: a tick of 4 ms
served 32, 36 and 23 million, where the pace served 39. The leader's thread was simply full.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md).

The leader closes a wave as soon as a batch is waiting, but no faster than the cluster can follow. The shortest gap is the largest of
three measured times: what a wave's packets cost the busiest node, what the slowest cell needs for a wave (unless it is slow work), and the queueing seen in
saves. Below 64 nodes, the first of those may double where a quorum is far away, since that hardly adds to the wait.
