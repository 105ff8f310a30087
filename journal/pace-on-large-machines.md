# The pace of waves on large machines

0.1.0 kept waves 400 µs apart, and 100 µs more for each node. That overloaded small machines, so the pace now follows the measured cost of a
packet: a wave's packets may take a quarter of a core. On one machine with 32 cores, waves then came less often than in 0.1.0, and latency rose.

Working back from the rate of waves, a write costs about 20 µs there. The rule allows 8 for each link, or 160 µs a node instead of 100.

## What was tried

A node with 4 cores or more has other cores for its reactors, so the commit "Let packets take more of a core where cores are ample" allowed
it 5 writes a link. Each build ran in turns with 0.1.0, three times. The second machine was the slower, so compare only within a pair.

| Halvard's storm | 0.1.0 | 8 a link | 0.1.0 | 5 a link |
|---|---|---|---|---|
| 5 nodes: waves a second | 1,038 | 860 | 1,033 | 1,080 |
| p50, ms | 2.2 | 2.4 | 2.3 | 2.3 |
| p99, ms | 3.6, 3.7, 3.5 | 3.9, 4.2, 3.9 | 4.0, 4.1, 4.1 | **5.5**, 4.6, 4.3 |
| cores | 4.5 | 4.3 | 5.1 | 5.6 |
| 9 nodes, the leader killed: waves a second | 762 | 511 | 749 | 743 |
| p50, ms | 2.5 | 3.3 | 3.0 | 3.1 |
| p99, ms | 6.0, 8.2, 5.5 | 11.6, 16.5, 15.3 | 10.8, 16.8, 13.3 | 9.4, 10.7, 17.4 |
| cores | 4.9 | 4.7 | 5.7 | 6.3 |

## Why it was taken back

It won back the latency of 9 nodes. But it took a tenth more CPU than 0.1.0, and on 5 nodes the p99 was no better and once missed 5 ms.
The next commit reverts it.

The wrong guess was that the pace was the whole loss. At the same pace a wave costs about a tenth more than it did, and the slower pace hides that.
One short profile, on a busy machine, showed no single cause. Make a wave cheaper first, and then try the faster pace again.

Also unexplained: the longest wait on 5 nodes is 10 to 16 ms at either pace, against 6 to 9 ms on 0.1.0.
