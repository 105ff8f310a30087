# Who cuts a wave: the leader, or the root of each zone

## The problem
In 0.1.0 the leader sent each of 149 nodes its fragment and its shares in every wave: 152 packets a wave and 75 to 90 bytes for each update of 4 bytes. That took
all of a small machine's core, while the median machine idled at 14%.

## Options
The storm on 150 small machines in five sites, in the simulator, at 40 µs a packet and 30 ns a byte.

| | p50, ms | p99, ms | bytes an update | packets a wave | busiest core |
|---|---|---|---|---|---|
| direct (0.1.0) | collapse | | 74.5 | 152 | full |
| the leader cuts, and roots pass the fragments on | 187 | 368 | 74.6 | 58 | 83% |
| **each root gets the whole block, and cuts it** | 103 | 129 | 27.5 | 43 | 55% |

The second row is the commit "Replace the post with one transport, and one verdict on health", and is still what happens with more than 12 groups, where whole blocks
would come to more than the fragments do. The third is "Let roots cut the waves, and keep first frames near the leader". It also has the near quorum and the rarer checkpoints below,
which were not measured apart.

Ingest shards lose at this size. On 150 real machines, one run each, `ingest_shards=5` gave p50 333 ms and p99 598 ms on 10.1 cores in all, against 64 and 123 ms on 6.8.
Each write is saved twice in a row, and every node syncs five more fragments a wave.

Relays alone saved packets but no bytes: fragments at k = 38 are four times the block, keepers get it whole, shares go to two twins, and checkpoints took the same ways.

## What else it took
- **A near quorum.** With k = 38, a block needs 112 nodes, so it waits for the fourth site, 60 ms away. A small block now gets the k that the nearest nodes can save, which is the third site at 30 ms.
  The price is larger fragments: each disk takes about a ninth of the log, not a thirty-eighth. That price came back in the [power cut](anchors-and-the-restart-rule.md#a-long-log-on-small-machines).
- **Rarer checkpoints.** They were taken when the log had outgrown them, so they doubled the bytes. Now the log may be four times their size, and only one twin sends its state. Twins' states
  are then not compared; their outputs still are.
- **A near runner for each cell.** With twins placed by load alone, each step from cell to cell could cross a long link.
- **A client that lingers.** The benchmark sent its 6,500 batches a second as they fell due, all to the leader. The client now holds batches for a sixteenth of the time to a receipt.

## On real machines
20 s each, one run each, with the sites' delays.

| build | p50, ms | p99, ms | the leader's core, from inside |
|---|---|---|---|
| 0.1.0 (30 s) | 566 | 21,692 | full |
| roots cut | 179 | 254 | 70%, and 20% stolen |
| and near runners, lingering, delayed acknowledgements, and waves a third shorter | 70 | 175 | 58% |
| and round trips measured before the first placement | 73 | 163 | |

A typical wave then stayed open for 21 ms, was saved 39 ms after it closed, and was at the sink after 54 ms. The floor is about 30 ms for the quorum, half a wave, and four short hops.
[Another entry](earlier-figures-at-scale.md) has the final figures.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md).

A wave thus crosses each slow link once. A cell with many inputs or many readers uses other members of each group as relays in the same way,
and twins use different ones. A node that misses a heartbeat is called directly, and a block that is sent again goes directly, so a lost root
costs one time-out. With more than 12 groups, the leader cuts the fragments and the roots pass them on.
Past 200 nodes the mesh is *sparse*, above all while machines are late ([why](a-sparse-mesh.md)). Fragments, fetches and repairs go through one member of each group, also when they are sent again.
No route is sought, and no stuck connection dialled again, if either end is slow or down. The gaps between views, and between waves with shards, grow to 325 and 84 ms at 1,000 nodes.

Trees are used above 32 nodes once the packets that they save are measured to cost more than the extra hop, and always from `relay_from_nodes` up.

Without live nodes, placement gives each cell one runner among the third of the nodes that are nearest to the leader, unless those would then set the pace.
Small blocks are coded so that near nodes suffice to save them. So the first frame and the acknowledgement wait for no far site.

## Wrong guesses
- That placement would follow once round trips were known. The founder placed cells before it had measured any, and a move takes a checkpoint, so the first 10 s were slow. It now pings first.
- That nearness should always win. A test with costly reactors then piled 6 cells on each near node. A near node now takes work only up to 2 ms a wave.

## The busiest machine
The aim is half of its core, measured from outside. One run of 50 s each, on one set of machines:

| waves a second | p50, ms | p99, ms | the leader | the next busiest | all nodes' cores |
|---|---|---|---|---|---|
| 42 | 64 | 123 | 72% | 77% | 6.8 |
| 22 | 86 | 126 | 61% | 48% | 4.6 |

So waves may now be twice as long where the quorum is far away. The simulator, which has no noisy neighbours, charges more for that: p99 120 ms against 86.
Relays pay by the packet, 2,400 a second at the slower pace. The leader pays by the byte: 8.3 MB/s in 1,650 packets, of which five copies of each block are most.
Its own process takes 18%, and the kernel and the tunnel 24%. Having one root pass the block on to the next would spare it three copies; that was not tried.
