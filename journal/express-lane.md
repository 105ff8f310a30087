# The express lane

## The problem

On 150 small machines in five sites, the storm's p99 was 146 ms. Declaring 4 million meters made that 610 to 770 ms with no reading sent, because the number of keys switched 18 ingest shards on. Every
batch then waited for a blob, for its save across the sites, for an offer and for a wave, and every cell waited for all 18 deduplicators in each wave.

## What was built

1. **A block names the cells that each shard feeds,** and a cell waits for a shard only then.
2. **Each writer has one owner.** The leader has them all, and lends some to shards with `Lend`, `Recall` and `Return`.
3. **Shards stand by from 16 nodes on,** and get writers by traffic.

`docs/architecture.md` has the rules. Both begin with the program that raises a cluster to version 6: that change takes the shards' writers back into the leader's table.

## The model came first

`crates/model/src/loans.rs` lets any copy of a batch reach any lane at any time, and any report of a row reach any leader. Each of six rules is needed: without it the search finds a batch
that counts twice or is skipped.

The first design let a runner report a recalled row only once the recall was saved. The model shows that this is not needed. It is enough that the report is of the leader's own term and of the open
recall, since `Return` then follows the recall in one log and is saved only with it. A recall so takes one trip to the shard, and no save.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a block names | The cells, as ranges | Regions. They include all that is downstream and hold several cells, so a plain cell beside one behind keys would wait for bulk. They are also no stored fact |
| How a cell listens to a shard | An inlet that opens when the shard is first named, and closes 10 s after it last was | Inlets that are always open. Each probes a silent producer twice a second, which is 15,000 pulls for 18 shards and 216 cells |
| What a deduplicator sends | Nothing until a wave with blobs, and then all frames since | Frames with gaps. The receiver could not tell a gap from a loss before it had the share |
| Who owns unknown names when the leader's table is full | All writers are hashed, by a change of program, as in version 5 | A logged flag that gives only unknown names to their hashed shards. A shard cannot tell a new name from one of the leader's that a gateway sent astray, and would count its first batch again. Each new name would have to ask the leader first |
| How a gateway learns the owner | From `Moved` alone | A table sent to all. It would be stale at each hand-over, so `Moved` is needed anyway |
| How a gateway keeps a moving writer's order | It holds the writer until the old line has answered all that it had | A count of each writer's batches in flight, which costs a look-up for every batch. Requests for the leader stay whole, and are taken apart only when an answer is `Moved` |
| Who measures a lent writer | The deduplicator, once a second of wave time | The primary, which does not know whether writers are lent or hashed, and would count on the node's thread |

`ingest_shards` still hashes all writers. So the many regressions that set it keep testing the shards.

## A wrong guess: lending by what the leader takes

The first policy counted the batches in the leader's blocks, and lent past 8 MiB a second. A leader on a small machine or a slow link never takes that much, so it never lent.
`scenarios/lanes/the-leaders-link-is-full.toml` offers about 1 MB a second in small batches to 24 nodes on links of 50 Mbit/s. The leader now counts what it is asked for, and also lends when it
has been full for 750 ms. Full waves alone did not show that here: the blocks queued on the link instead, so a queue to most keepers counts too. It remembers that rate for a minute, or it would recall the writers at once.

A span in which a load begins understates each writer, and would put all on one shard. So two spans in a row must be over the limit. That also keeps the backlog after a failover from moving the alarms' writers.

## Measurements

All are simulated, on one seed each, in ms.

| The storm on 150 small machines, beside 4 million meters: p50, p99 of all batches | Hashed to 18 shards | The lane, with the live path's own nodes |
|---|---|---|
| no readings | 316, 509 | 76, 125 |
| 200,000 readings a second from 32 writers | 333, 511 | 79, 139 |

| One alarm writer on 40 small machines (`scenarios/lanes`): p50, p99 | Hashed to 5 shards | The lane alone |
|---|---|---|
| `alarms-behind-shards` | 152, 281 | 44, 74 |
| `alarms-beside-bulk` | 154, 241 | 45, 73 |

| `the-leaders-link-is-full` | Updates saved | p50, p99 | The alarm writer's p99 |
|---|---|---|---|
| hashed to 3 shards from the start | 1.33 million | 27, 110 | 110 |
| lending past 8 MiB a second, or when waves are full | 0.82 million | 2,170, 5,288 | 1,991 |
| also when the leader's link is full | 1.33 million | 223, 2,663 | 1,241 |

So this case is worse than before. The first writers go 1.3 s after the load begins and the last after 3.2 s, since each step lends only half. The backlog then drains for some seconds.
Lending all but the lightest writers at the first step would be quicker, but would move alarms' writers whenever the link is full for another reason. [It was tried later](bulk-at-scale.md).

On 16 real processes with default settings, a national load of 30,000 meters woke both shards for 15 writers, and they slept again 14 s later. Every key was verified. The machine was too busy for timings.

### On 150 small machines

One run each, with 4 million meters declared, and outputs not verified. The storm alone had p50 65, p99 108 and a longest wait of 134 ms when its clients chose their gateways, and 129 and 274 with `--spread`.

Beside the history load, with `--spread`, the alarms' p50 was 115 to 175 ms, where it had been 550 to 750. But the load fell from 7.7 to 5.8 million readings a second, on other machines and with other changes in the build.
Two things showed:

- **Loans churn.** 128 loaders were lent 511 times and recalled 381 times in 40 s, and all 18 shards woke for about 10 MB a second. The likely cause is that a primary counts as pressed whenever it refuses.
  It takes only 256 KiB once its oldest blob is 300 ms old, which across far sites is nearly the usual age. So more shards may well be what carries the load, and that limit should be looked at first.
  A throttled loader also looks light, and is recalled until its batches have it lent again.
- **Frames were missed 5,000 times a second.** Seven nodes had half of them, so they were not the deduplicators' sparse streams, which end on all keyed nodes.

### Short waves do not suit hashed writers

With 200 nodes on two cores and all writers hashed to 8 shards, the live path's short waves doubled the blobs. Blobs were sent again 9 to 17 times in three seeds, and 0 to 2 times without the live path. So where
writers are hashed, waves are as long as before.

## What the checks can see

Two planted bugs are found within a hundred seeds that lend writers: a batch that the leader both logs and sends on, and a loan without receipts. The second shows that repeats do cross a hand-over.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

Whoever does not own a writer answers `Moved`, and changes nothing. The gateway then holds that writer's batches until the earlier ones are back, and sends them on in order
(`ingest/gateway/owners.rs`). Clients notice only the delay. From 64 nodes up, a gateway asks for the owner before it sends the leader a batch of over 32 KiB. The leader goes by the traffic (`control/sequencing/lender.rs`):

| When | The leader |
|---|---|
| batches of over 8 KiB bring it 512 KiB in a second | lends their writers |
| all batches bring it 8 MiB in a second | lends the heaviest writers, until half of that is left |
| its own link has been full for 750 ms, and no writer of large batches is lent | the same, until an eighth of its traffic is left |
| a shard has over 8 MiB a second, or its primary refuses batches | moves up to half of its traffic to the lightest shard, which wakes that if it has no writers |
| a writer has been lent for 5 s, its traffic would fit in the express lane again, and no lane has been full for 5 s or all small writers would fit with ease | recalls it. While over 1,024 are lent, it does so only until it has half of `busy_writers` |

In three cases there is no express lane, and all writers are *hashed* to the shards: with the setting `ingest_shards`, in version 5, and with very many writers, since a
shard's table is saved like a cell's state. Without the setting, such a cluster has a shard for every 125,000 sources or expected keys, but at most one for every 8 nodes, and none if that
makes fewer than two. Very many writers get one at least. A wave then waits up to a quarter longer for a shard that is late.

## Left open

- A cluster with very many writers has no express lane. Shards could lend their live writers to the leader, by the same three steps.
- A raise judges by the shards' saved bytes whether the writers are too many, and takes 16 bytes for a writer. So from about 1,600 writers with 64 receipts each, it leaves them hashed.
- While shards are awake, the leader and the shards each get half of the disks' credit, which is not exact. Seed 973's full disks had [another cause](bugs/room-of-disks-that-do-not-count.md).
- Shards that carry little are not merged. They fall asleep only when their writers fit in the leader's lane.
- A writer that sends both bulk and alarms is lent with both.

## What it costs on one machine
`d2ec2291` and `5dda854c` ran in turns, three times, on 32 idle cores. Only the first two cases were verified.

| Case of `benchmarks/run.py` | 0.5.0 | now |
|---|---|---|
| `storm`, 60 s: p99 in ms | 6.7, 7.0, 5.8 | 7.7, 6.4, 6.1 |
| its cores | 3.9, 4.1, 3.9 | 4.2, 3.9, 3.9 |
| `writers`, 20,000 of them: thousand batches a second, of 200 offered | nothing is acknowledged for 60 s, with 14 to 24 elections | 35, 42, 39, with p99 38 to 47 s |
| `rate-40m`, 15 s: million updates a second | 29.5, 30.9, 36.3 | 38.8, 36.1, 32.0 |
| Halvard times 10 on 30 nodes, 15 s: p99 in ms | 118, 110, 91 | 85, 90, 108 |

So the lane costs nothing that shows here, and a wave is no cheaper. With 20,000 writers there are 6 to 8 waves a second, and the disks take 140 to 255 MB a second. That points to the table of receipts in each checkpoint, but it was not traced.
