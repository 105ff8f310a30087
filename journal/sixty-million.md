# Sixty million updates a second through one leader

## The problem
Five nodes carried about 30 million updates a second, and we blamed the leader's thread. [Ingest shards](batches-or-references.md) relieved
that thread and did no better over 30 s. That should have told us that the limit lay elsewhere too: five whole copies of the log are 1.2 GB/s at
60 million, which is all that the disk takes.

## Steps
Halvard on 5 nodes and 32 cores. Rows marked † are single runs on a machine that was doing other work, so only their direction counts.
Outputs were checked only in the last table.

| Step | Before | After |
|---|---|---|
| Packed integers reach the engine without a `Value` † | taking a share: 21% of the profile | 18% |
| A first pass fetches each run's sources † | 16% | 11% |
| Bulky blocks are coded with *k* = 2, at 40 million † | p99 776 ms, 777 MB/s to disk | 133 ms, 428 MB/s |
| Large queues are written while the node's thread goes on; a block is copied once and coded in stripes † | | not measured alone |
| Freed memory is kept while the node is busy, at 45 million † | 37 million served | all, at a p99 of 9 to 57 ms after the second second |
| Checkpoints keep pace with the log, at 60 million | the leader grew to 2.7 or 3.1 GB | 1.1 or 1.2 GB |

Alternately on a quiet machine, `d50b99b` against `908c6ee`:

| Offered | Before | After |
|---|---|---|
| 60 million: served (8 s before, 30 s after) | 29, 38, 39 million | 55, 60, 49 million |
| 40 million for 8 s: p99, ms | 568, 495, 429 | 166, **3,566**, 355 |
| the leader killed at 20 million: longest wait, ms | 401, 296, 413 | 447, 214, 272 |

The run with 3,566 ms stood still for 2.5 s and held four elections. Reading the code afterwards, we found that a leader which closed a wave in every turn
lent its connections out again before it had read them. That is fixed in `f980a16`. A later run stood still for 1.5 s without an election, so the disk may stall as well.

## Huge pages: both are kept
A sudden load makes the leader touch about 700 MB that it never had, and until then it falls behind.

| p99, ms | Small pages | Huge pages |
|---|---|---|
| 60 million for 6 s, on a machine that keeps its memory | 636, 1,321, 847 | 119, 127, 131 |
| 40 million for 4 s, there | 177, 254, 165 | 56, 72, 74 |
| 20 million for 3 s, where the hypervisor takes free memory back † | 14, 36, 23 | 318, 378, 439 |

On the second kind of machine each huge page must first come from the host. The default is the one that does no harm at 20 million; `huge_pages` gives the other.

## What failed, and wrong guesses
- **A thread for each cell,** so that its state stays in one core's cache. Storm p99 was 3.9, 3.5 and 3.5 ms with it, and 3.6, 3.8 and 3.7 without, on more cores. Dropped.
- **Keeping freed memory and huge pages had both been tried and dropped** while the disk was the limit, so they could show nothing. A RAM disk had seemed to clear the disk, but
  it only swapped that cost for more fresh pages.
- **We took the leader's 3 GB for the allocator's.** It was a loop: a checkpoint went out in 64 chunks, one to a wave; an overloaded leader makes 30 waves a second; and the log
  and its shares stay in memory until the last chunk is saved.
- **The idle leader's memory** is not left over from parsing the graph. Parsing on a thread of its own made it worse, 42 MB against 35. A leader that has coded nothing takes 22 MB, and the
  erasure code's library fills a table of 8 MB at its first use.

## Off the leader's thread
That left a p99 of seconds whenever the load began at full rate. We had put it down to fresh pages and meant to touch them ahead of time. A log of the
thread's long turns showed more: closing one wave of 16 MB took 40 to 80 ms, and 45% of the thread was `memmove`. A byte was copied five times:
into the block, into a padded shard, through the coder, into the shares and into the record. Fresh pages only made those copies slower.

| Option | Outcome |
|---|---|
| Touch pages ahead of the leader | Not built: the thread would still be busy all the time in the steady state |
| Pad blocks, so that cutting copies nothing | Not built: old blocks would be cut differently when history is refilled, and it saves a tenth |
| **A job joins, codes and deals each bulky wave, and blocks leave in order** | The thread's share of the leader's samples fell from 23% to about 10% |

Alternately on a quiet machine, `cb8771b` against `4751d15`, which also has smaller waves and queues. Outputs were not checked.

| | Before | After |
|---|---|---|
| 60 million for 12 s: p99, ms | 2,355, 547, 684 | 94, 111, 125 |
| cores | 14.3, 15.8, 15.2 | 17.8, 17.7, 17.8 |
| the leader killed at 60 million: longest wait, ms | 1,096, 1,936, and a run that failed after 5 elections | 670, 764, 1,047 |
| the storm: p99, ms | 3.8, 4.0, 3.6 | 3.6, 3.8, 3.1 |

It takes more cores because it keeps up, with more and shorter waves. [Overload](overload.md) has the steps after that.

Copying each source's route in a loop of its own, so that the gateway's cache misses would overlap, changed nothing in the profile, and was dropped.

## The disk after 13 GB
In half of the long runs the rate fell to about 40 million after 20 s. Five threads that only append and sync 750 MB/s show the same without Wavefront. In three runs the
disk fell to between 360 and 500 MB/s after 13, 13 and 29 GB. Another machine of that kind took 700 MB/s for all of 30 s.

Sixty million is 680 MB/s: 3.7 bytes an update and a fifth more in checkpoints, two and a half times. With *k* = 3 it would be 450, but then all five nodes must sync each block, and
one slow node would hold up every wave. We did not make that trade for the sake of five nodes that share one disk.
