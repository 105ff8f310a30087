# What saving on all nodes costs

## The problem
Five replicas survive two failures. Surviving any minority of 150 means that every node syncs a piece of every wave.

## What was tried
Commit `0a8c10b` saves a block once three of the five keepers have it, and sends the others neither pieces nor a beat for each wave.
It breaks the promise, so the next commit reverts it. Halvard's storm on 150 nodes and 32 cores, three runs each:

| | Five replicas | All nodes |
|---|---|---|
| links of 1 to 50 ms: p99 to the sink, ms | 188, 188, 179 | 186, 197, 189 |
| p99 to the acknowledgement, ms | 110, 71, 36 | 114, 102, 116 |
| cores | 5.5, 6.6, 6.3 | 7.3, 8.5, 7.4 |
| no delay: p99 to the sink, ms | 25, 26, 25 | 29, 26, 25 |
| p99 to the acknowledgement, ms | 24, 25, 24 | 29, 26, 25 |
| cores | 4.6, 4.6, 4.4 | 7.0, 7.2, 6.4 |
| network, MB/s | 29 | 38 |
| disk, MB/s | 11 | 17 |

Both ran at the same pace of waves. Five replicas could afford a quicker one, which was not tried.

## The choice
All nodes. Sinks pay 3% of p99 over slow links, taking the means, which is less than the runs differ by. The cost is in the
acknowledgements over slow links, and in a quarter to a half more CPU, network and disk.

Sinks pay so little because cells run a wave while it is being saved. With `speculate=false`, p99 over slow links is 271, 263 and
269 ms, and on 5 nodes it is 5.2, 4.8 and 5.2 ms instead of 3.5.
