# Direct delivery or relays

These are the relays of 0.1.0. [Trees](trees.md) have replaced them.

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

## Groups by zone
Groups were 31 neighbours in the order of zones, and machines had 19 nodes, so most groups straddled machines. I counted what crosses between zones in the
simulator, with a temporary probe: 1,000 nodes in 50 zones, 100 times Halvard, one second of the storm. The first row matches what real machines had shown, but for the generators' own traffic.

| | bytes for each update | busiest zone, and the median, MB/s | packets/s, all zones |
|---|---|---|---|
| groups across zones, heads placed by chance | 92 | 143, 56 | 1,573,000 |
| groups within a zone, one relay for batches and frames, [heads spread](placement.md#heads) | 48 | 40, 33 | 574,000 |
| and no detours for a producer that is starting | 43 | 37, 30 | 305,000 |

On real machines it came to about 60 bytes, with the generators' traffic, and the highest rate at 1,000 nodes rose from 42 M/s on 54 machines to 51 M/s on 38.
A group within one zone also answers the failure above: a lost machine takes only the relays of its own dead.

- *I expected the rate for each node to even out across the sizes.* It did not: 47% became 42%, as the small cluster gained more. Bytes were no longer the limit at 1,000 nodes.
  What was the limit is in [rate-for-each-node.md](rate-for-each-node.md).
- **More shards** (14 for 9, on 300 nodes) made p99 at 33 M/s 459 ms instead of 524, and both failed at about 40. Not adopted.
- **The start left detours behind.** Consumers pulled from producers that had no program yet, took the silence for a broken link, and for 10 s sent a third of the shares
  by third nodes, uncombined. A feed that has never answered now gets 32 slacks before it is gone around.
- **Keep-alive probes came in bursts.** After elections during a start, a machine held 10,000 connections, and probed them within seconds of each other every minute. The tunnel dropped some,
  and one machine lost 4,700 connections in ten seconds. The probes are now spread over three minutes; I did not count the losses again.
- **Connections and false deaths at the start** are in [rate-for-each-node.md](rate-for-each-node.md#the-start).
