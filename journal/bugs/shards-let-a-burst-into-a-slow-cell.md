# Shards let a burst into a slow cell

**How it showed.** In seed 521 an output was just over 2 s late. Pages of 64 bytes pass through a cache of 2 KB at 2 ms each, so a fed wave takes one cell 60 to 190 ms.

**Cause.** With shards the leader sees no batch. Without them it gives a slow region few waves, in which the batches share their reads of pages. With them, each blob had a wave of its own.
The leader could only tell the gateways that a region was full. When it opened again, the waiting batches filled 20 waves within 300 ms, before the next report had come back.

**Fix.** A primary's offer now says which of the slow regions its batches reach. The offers wait at the leader until one of their batches is due, for 200 ms at most, and then go into one wave.
A batch for a quick region is due at once, so it waits for nothing. So do 256 KiB of blobs, which are worth a wave.

| Step | The seed, of 90 s |
|---|---|
| before | fails at 40.7 s |
| a region that is 300 ms behind is also full once its queued waves will take 675 ms | 40.2 |
| a runner counts the waves that any inlet feeds. It had counted those of its fullest inlet, and five shards feed different waves | 45.4 |
| without the 300 ms. Not kept | 62.3 |
| **offers wait until they are due** | passes. The longest lag is 1,246 ms, and all 6,705 updates are saved |
| and a region is full once the waves that the leader has fed it will take 675 ms. Not kept | 1,211 ms |
| the same with 405 ms. Not kept, as it would refuse a bulk load sooner | 961 ms |

**Wrong guesses.** One was that joins and lost disks made runners fetch their pages. No fault is in force by then, and the pages are on the runner's own disk.
Another was that the shards needed a credit of waves. That would have refused a load which the cell can take, once it comes in fewer waves.

**What is left.** Beside a steady stream of quick batches, the slow ones ride along in each wave, and only refusals bound their lag.
