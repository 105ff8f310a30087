# Bulk on 150 small machines

## The problem
With the express lane and 18 cells of feeders, 150 one-core machines [loaded 5.6 million readings a second](where-the-time-goes.md), where they had loaded 7.7. Half of every core was idle.
The feeders' cells missed 3,000 to 7,000 frames a second, and gateways refused four batches in five. Two guesses had been wrong or idle: a backlog that overtakes a relay, and the slow start for bulk.

## A model that shows it
The simulator's oracle is far too slow for millions of readings. `tried/national-in-the-simulator.patch` takes it out, and adds the bench's loaders, each with one batch of 50,000 readings under way.
Jobs and the node's own turns take the time that they really took, and packets 80 µs and 10 ns a byte. The graph and the storm are those of the trial, but only a million of the meters are loaded.
A simulated second takes 20 s, and a run 17 GB. It checks no value, and no two runs are the same.

Its first run loaded 3.4 million readings a second, missed thousands of frames a second, and had the alarms' p99 at 250 ms. Real machines had 4.5 million and 273 ms.

## The cause
1. Each meters' cell sent its whole report of a `group_sum` to every cell of the feeders. With 18 of those in place of 2, that was nine times the bytes.
2. With 20 readers a meters' cell counts as a hub, so all of that went through two relays in each site, as did all shares and all fragments of blobs.
3. The leader called each such relay slow within a second. Its duty passed to the next member, which was idle, and overtook what the old one still held. So each stream through it had a gap, and was pulled and sent again.
4. The feeders' cells were then over 450 ms behind, for which gateways refuse large batches.

## Each change's gain
One run each, over 8 to 16 s of the load. Each row has the changes above it. Bytes are all that the nodes sent, the storm's 80 MB a second included.

| | Million readings a second | Frames missed a second | Bytes a reading | Packets for 1,000 readings | Alarms' p99 in each 2 s, ms |
|---|---|---|---|---|---|
| before | 3.4 | 1,100 to 3,100 in the first 6 s | 150 | 31 | 157 to 337 |
| a report is dealt to the cells that own its groups | 7.2 | 700 to 2,000 | 70 | 14 | 128 to 382 |
| keyed cells send their frames in strides of 100 ms | 9.2 | 370 to 1,160 | 46 | 9 | 120 to 441 |
| each sender of bulk has its own relay, among the keyed cells' nodes | 13.2 | 0 to 220 | 45 | 13 | 103 to 343 |
| the six changes below | 15.8 | 0 to 270 | 37 | 9 | 97 to 122 |
| the same with 256 batches under way, in place of 128 | 26.3 | 100 to 250 | 33 | 6 | 109 to 132, but 736 as the load begins |
| a gateway asks before a bulky batch goes to the leader, and cells that gather have a node each | 26.0 | 100 to 300 | 35 | 6 | 108 to 134, and 155 as it begins |

The six were measured only together, apart from what is said of each.

- **Relays hold keyed frames for 25 ms more.** Frames of one stride come from five sites at five times, and each had a packet to itself. Relayed packets of frames fell from 70,000 a second to 45,000.
- **Admission allows for distance.** A blob takes nearly 300 ms across these sites with no queue, and a wave 300 ms to be reported by the last cell. Primaries took the first for a queue, and the leader 450 ms of the second. Refusals fell from 25 to 550 a second to under 10.
- **Loans stay put.** A throttled writer looked light and was recalled. Now none is while any lane was full in the last 5 s, and new ones then spread over all shards. Recalls fell from 2 to 12 a second to 0 to 2.
- **The first checkpoint of a load takes turns.** A state counted as heavy by its last size, so 105 states of 5 MB were written at once, at 900 MB a second. That was the 343 ms.
- **A segment of bulk is at least a sixteenth of the window.** A state's fragment was two segments and two acknowledgements.
- **Blobs wait for a slow region** until they have 24 KiB for each member, and not 256 KiB in all.

**With 128 batches under way, the client is the limit.** A receipt takes 340 ms: 40 to the gateway, 25 to the primary, 50 for the blob to close, 95 to save it, 45 to its wave, 55 to save that, and 55 back. Those parts are counted, and only their sum was measured.
So 6.4 million readings under way give 19 million a second at most.

**A load began with 18 MB for the leader.** Each new writer's first batch went there, only to be answered with `Moved`. A gateway now sends the writer's name and the batch's size first. Batches that the leader sent back fell from 754 to 2.

**A full leader keeps an eighth of its traffic, and not half.** In `scenarios/lanes/the-leaders-link-is-full.toml` the p99 fell from 2.5 to 2.7 s to 1.6 s on three seeds, and the alarm writer's from 1.1 to 1.3 s to 0.7 to 0.8.
The rest is the 750 ms for which a leader must be full. Without the lane it was 110 ms.

## On real machines
One run each, on the same 150 machines, with 4 million meters beside the storm. Their hosts took 12 to 19% of the processors. Other work went into these builds too.

| | Batches under way | `history`, million a second | `day` | `singles` | Frames missed a second | Refused batches |
|---|---|---|---|---|---|---|
| before | 128 | 4.5 | | 0.33 | 3,500 | 5 in 6 |
| dealt reports, strides and spread relays | 256 | 7.8 | 5.5 | 0.95 | 30 | 6 in 7 |
| the six changes, and younger checkpoints | 256 | 11.6 | 3.9 | 0.79 | 20 to 440 | 2 in 3 |
| gateways ask first, and cells that gather have a node each | 256 | 15.0 | 12.3 | | 15 to 630 | 1 in 2 |

The last run was not verified. **The target of 25 million is missed, and so is the alarms' p99 of 150 ms.** The median machine was 70% busy, of which the node's process had under half: the rest is the network's tunnel and the host.
In each second, the alarms' longest wait was 150 to 220 ms between checkpoints and 400 to 600 within them. The leader was 78 to 96% busy.

The model missed two things.

- **The cells that gather were stacked.** They have little state, so the quota of memory sent them all to the few nodes with one meters' cell: seven on one node. Those nodes were 100% busy for good, and every late wave named them.
  Each now has a node without another such cell, and without a deduplicator. The model gains nothing from that, since its nodes have no hosts and no tunnel.
- **A checkpoint rewrites all 2.5 GB of state,** since each meter has had a reading since the last. That is 1 GB a second with the code, for 10 s in every 22 to 28. Bulk ran at about 19 million a second between those spells and 9 within, and outputs were up to 5 s old.
  That is why `day` got slower, and routine checkpoints have since gone back to taking turns. The model has a quarter of the meters.

**Alarms were 30 s late for 90 s of the third run.** The leader's core was full, its waves had batches left over, and so it lent the storm's 400 writers. They waited behind bulk at the shards, and their client halved its window at each refusal.
Left-over batches are now no reason to lend: they come of bulk, or of a backlog, and a leader that is its writers' gateway gains nothing. A full link still is, but not while bulk is lent.

**One slow shard held back all writers.** On 1,000 nodes, two primaries on stolen hosts kept each client at a fifth of its window, since any refusal halved that. Each refusal now takes one batch off it, as in DCTCP.
Those nodes then served all 10 million updates a second, where they had served 5 to 7. In an overload of 16 nodes on five busy cores, six runs of each rule could not be told apart: 6.0 to 8.9 million a second, against 4.2 to 9.2. Three runs of 0.5.0 had 6.6 to 8.9.

**A crowd of writers must not come back.** When that storm ended, 9,372 writers returned with 64 receipts each. The leader's table then counted as too large, and the change to hashed shards set off four elections. They now stay lent once it has 4,096. That has not run on those machines.

Refused batches also filled the client's link with 50 million readings a second. So the Rust client now pauses for longer the larger its batches are, which sends one of 135 kB less than half as often. That gain is counted in a test, and was not timed.

**Left open.** From cold, 30 million updates a second on 1,000 nodes take 30 s to be reached. A few refusals in each round trip keep the client's window growing by an eighth at most. Faster growth would also raise the share that a real overload refuses, and was not tried.

## What failed
- **No relays for bulk:** 11.3 million a second, against 13.2. Each feeders' runner then has 2,100 packets a second and as many acknowledgements, and the mean core was 44% busy in place of 35%.
- **A site without keyed nodes borrowed the next site's relays,** which loaded that site twice. A sender now takes one in its own.

## The cost
`scenarios/lanes/many-cells-feed-many.toml` has a light load, and a sink of a sum that is two hops behind the meters.

| | That sink's p50, p99, ms | The busiest core | Its packets a wave | All packets a wave |
|---|---|---|---|---|
| before | 123, 137 | 51% | 71 | 1,020 |
| now | 195, 301 | 21% | 29 | 1,130 |
| but no strides | 134, 171 | 26% | 34 | 2,490 |
| but two relays for each site | 186, 298 | 21% | 29 | 530 |
| but no longer hold | 150, 255 | 21% | 29 | 1,220 |

So sums over keys come 70 ms later from 64 nodes up. A sink of the keys' own values waits for no stride.

## The roofline
At 25 million readings a second, with 1.5 bytes a reading and the model's costs:

| | MB a second, with relays | Cores |
|---|---|---|
| batches to primaries and their twins | 120 | 2.4 |
| their fragments | 320 | 6.4 |
| shares and reports | 290 | 5.8 |
| states, at 480 bytes for a meter's day | 500 while one is written | 10 |
| 160,000 packets, of which the storm has half | | 26 |
| computing, and the nodes' own turns | | 21 |

That is 70 of 150 cores, and bulk may use 112. So the model ends near 50 million, and the next gains are in packets and in the bytes of states.
