# Past one leader: ingest shards

## The problem
At 100 times Halvard a storm is 30 million updates a second, about 110 MB. A leader sends each byte of the log out about twelve
times (four keepers, four times in pieces, four runners). The virtual machines that we had carried 150 to 190 MB/s each. So one
leader would stop near 4 million updates a second there. A checkpoint of 140 MB had to go through it as well.

## Options
| option | why not, or what it cost |
|---|---|
| Each shard closes its part of every wave, and a wave is saved once all parts are | No extra round trip. But when a shard dies mid-wave, deciding its part is an election of its own, and all writers wait for it. Not built |
| The head drops repeats before it saves, as Scalog's servers order theirs | Parcels would hold only new batches. But the head then has a ledger that runs ahead of the log, which a new head must rebuild and the leader must fence. Not built |
| **The head saves whatever it gets, and repeats are dropped after ordering, by a cell** | Built. Twins, rollback, checkpoints and migration came free, and the first sweep of 1,500 seeds passed |

Rate against latency for batches in the log and for references is in [batches-or-references.md](batches-or-references.md).

## What had to be got right
- **A parcel needs a place on disk before it has a wave.** Its key names the last wave that may refer to it, 512 ahead, and
  disks keep it as long as they would keep that wave. Refusing every parcel older than the latest checkpoint was simpler, but would
  have sent all parcels in flight round again at each checkpoint.
- **Rosters.** A later checkpoint completes every change only if nothing after it rests on the old roster. So the leader takes a
  parcel only under the present one, and gateways ask again whenever it changes.
- **"A 4xx saved nothing."** The leader can fence an old copy of a request; a new head cannot. A gateway therefore turns a refusal of
  a batch that it sent twice into a 503. No simulator check sees this guard: a bug planted there was never found, and was removed.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

A *blob* is data that is coded and saved on all nodes like a block, but before it has a place in the log. The *deduplicator* is a cell upstream of those that it feeds, whose
state is its writers' receipts, and the *primary* is that cell's first runner. So a primary has nothing to lose, and a shard fails over like any
cell. The leader takes a blob only if it was saved under the present roster, so that a later checkpoint still completes a change of the members.

A block names the cells that each shard's blobs feed. A cell waits for a deduplicator only in those waves, and listens to it only while they keep coming (`dataflow/shard_inlets.rs`).

All primaries close their blobs on the heartbeat of a wave and use the same relay, so a node syncs a wave's fragments together.
Past 200 nodes, blobs are cut into a third more pieces than blocks, and the leader judges no node's health while most are unpacking the graph.

## Wrong guesses
- *Parcels need no repair, since history survives until three quarters of the disks are replaced.* True on 1,000 nodes. On small
  clusters with shards forced on, seeds lost named sinks' history, and the simulator's check was briefly loosened to let that pass.
  Parcels are now saved again with their blocks, and the check is as it was.
- *Rebalancing by measured cost is harmless.* On 96 nodes it moved cells every second, on noise. Heads changed, relays changed
  with them, and questions that overtook each other were dropped for a second: 21 "unavailable" and 598 gaps in 15 s without a fault.
  Cells now move only off a node that is busy for half of each wave, and heads let latecomers in: 0 and 0.
- *Both intakes should send to both runners, like any cell.* Shares were then 8 of the 22 bytes sent for each byte written. With
  paired lanes it is 4 of 18. The price showed when a machine was cut off: every lane had a hole somewhere, and sinks stalled for 1.2 s until
  the leader noticed (longest wait 2.04 s). A runner now calls the spare intake once its own is two waves behind most others.
- *Checkpoints do not touch live waves.* 140 MB sent within a second lifted p99 from 340 to 530 ms. They are now spread over three.
  Before that, an intake waited its turn in proportion to its own large state, up to 10 s, and two checkpoints in three were abandoned.
- *A queue of 32 MB at a head is backpressure.* A cold cluster of 1,000 nodes was offered the storm at once. Fresh memory
  came at about 25 MB/s a process there, so everything was late; gateways, heads and runners each sent their bytes again, and nothing was
  acknowledged for a minute. Now a head or a gateway refuses once its oldest bytes have waited, only the oldest parcel is sent again,
  and a silent stream is probed before it is resent. At 57 million a second, well past the limit, it then served 55.5 million with 429s.
  A later cold start straight into the storm had no refusal, and p99 494 ms.
- *The first checkpoint is small.* 4.6 million untouched signals took over 64 MB, more than a peer's queue, and the cluster was never
  founded. The first states now hold only imports.

## What would break first at ten times the target
1. **The founder.** One thread reads and cuts the graph, in 10 to 30 s and 1.7 GB now. It would take minutes and 17 GB, and the file would pass its limit of 2 GiB.
2. **Every parcel on every node.** 256 shards × 10,000 nodes is 2.6 million scraps a wave, and the code allows only 4,096 members.
   Parcels would have to go to random subsets, which weakens "any minority" to "almost any".
3. **The leader's wave**, at 60 µs a node, would be 600 ms. Reports would have to be summed in the relays.
4. **Live changes** stop already at 48 MiB of state, since they pass through the leader.
5. **Failover.** Time-outs grow by 0.4 ms a node. Losing the leader's machine [already holds writes for 2.7 s](rate-for-each-node.md#two-failures), and an election alone would take several seconds.

The rate is not on this list: 1,000 nodes held 240 million updates a second, eight times the target.
