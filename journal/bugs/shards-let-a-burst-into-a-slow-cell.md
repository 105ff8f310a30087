# Shards let a burst into a slow cell (open)

**How it shows.** In seed 521 an output is just over 2 s late. Pages of 64 bytes pass through a cache of 2 KB at 2 ms each, so a fed wave takes one cell 60 to 150 ms, and longer as its state grows.

**Cause.** With shards the leader sees no batch. It can only tell the gateways that a region is full, and it went by the region's lag. Under twice the load that it can take, a lag of 1 s becomes one of 2 s.

| Step | The seed fails at, of 90 s |
|---|---|
| before | 40.7 s |
| a region that is 300 ms behind is also full once its queued waves will take 675 ms | 40.2 |
| a runner counts the waves that any inlet feeds. It had counted those of its fullest inlet, and five shards feed different waves | 45.4 |
| without the 300 ms. This was not kept, as no sweep had checked it | 62.3 |

**What is left.** When the region opens again, the waiting batches fill 20 waves within 300 ms, before the next report has come back. Opening it needs a credit of waves for the shards, and not a switch.

**A wrong guess** was that joins and lost disks made runners fetch their pages. No fault is in force by then, and the pages are on the runner's own disk.
