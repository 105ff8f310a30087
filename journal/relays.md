# Direct delivery or relays

## The problem
In each wave the leader talks to every node, and so do the hub cell, each ingest shard and a node with a wide subscription. At 1,000
nodes and 32 shards that is some 100,000 packets a wave. The virtual machines that we had moved 6,000 to 12,000 packets a second
each, so packets ran out long before bytes did.

## Options
| option | packets a wave, 1,000 nodes and 32 shards, by count | |
|---|---|---|
| direct | 64,000 for scraps and their receipts, and 46,000 for shares | kept below `relay_from_nodes` |
| a grid: along the row, then down the column | 64 for each node, so no fewer | not built: it helps all-to-all traffic, and ours is hub-to-all |
| a middle level of cells | fewer into the hub, none fewer out of it, since a reactor lives in one cell | not built |
| **two relays for each group of √N, which hold messages for 8 ms** | a few for each member, and some hundreds for each relay | built |

Relays are part of the post and know nothing of what they carry. Nodes need not agree on them.

## Figures
Halvard's storm, scaled with the cluster, on 8-core virtual machines with about 17 nodes each. One run of 15 or 20 s each.

| nodes | updates/s | direct | relays |
|---|---|---|---|
| about 100 | 3 M | **p99 124 ms** | 182 ms (96 nodes, an earlier build) |
| about 100 | 9 M | 399 ms, with some 429s | **268 ms** (the same) |
| 300 | 9 M | served 4.1 M, p99 17 s | **182 ms** |
| 300 | 12.6 M | served 7.4 M, p99 10 s | **188 ms** |

So relays start at 256 nodes. A relay adds a hop, which on links of 1 to 50 ms is 25 ms each way, so the 150 nodes of Halvard do without,
and its hub keeps 149 links. The crossover lies somewhere between 100 and 300, and was not searched for.

## What failed
- **Any pull switched its link to direct for 2 s**, in case a relay had died. Every start and every election then had each hub dial
  all nodes. Pulls now take the relays too, and go direct only after one has had no answer.
- **Detours through the leader.** On 1,002 nodes squeezed onto 48 cores, every slow link became a detour, and the leader dropped packets.
  Large clusters now take them through a relay, and all time-outs grow with the roster. That cluster still did not settle: its
  machines could not move its packets even when idle, and the pace does not yet slow down for that.
- **Relayed messages took detours too**, went round in circles, and were dropped once nested 32 deep. The simulator had passed them over
  as lost packets; it now fails on any packet that cannot be read.
- **One relay for a cell's frames, since the twin uses the other.** Among 714 cells, a lost machine takes one cell's runner and its twin's
  relay often enough. Sinks then stalled for a second, and p99 over the run was 877 ms with a longest wait of 2.4 s. With frames on both relays it
  was 446 ms and 1.06 s, at the price of some 40 ms on the median.
