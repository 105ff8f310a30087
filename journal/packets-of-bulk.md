# The packets of bulk

## The problem
On 150 small machines, messages took six times as much processor time as computing, and a quarter of all cores for the storm alone.
A packet there costs about 0.5 ms at both ends together, as much as 30 KB do. So packets were counted first, in the simulator, on the national graph with the storm and **no meter sending anything**.

| 0.6.0, at 41 waves a second | Packets a second | The least |
|---|---|---|
| the log: a wave to each node, and its report | 12,300 | 12,000 |
| the alarms' frames, with their acknowledgements, as counted without meters | 12,700 | 3,000 |
| empty frames to keyed cells | 41,500 | 0 |
| bare acknowledgements of those | 16,400 | 0 |
| all | 82,900 | |

The real machines had 80,000. Three things made the empty frames so dear.

1. The cell of the tariffs rests on no keys, so it told all 210 runners of the meters about each wave, and not about each stride.
2. Each sender of bulk had its own relay in each site. That spread the bytes, but a relay with one sender has nothing to gather: it made as many packets as it saved.
3. Such links carry nothing back, so each packet had an acknowledgement to itself.

### Why 15 GB of readings made 463 GB
A count on the real machines found 700 MB sent for each 28.5 MB of batches, and 355 logged.

| | MB a second |
|---|---|
| to the primary | 28 |
| fragments and keepers' copies, 4.9 times the batches | 140 |
| shares and reports, from both twins | 100 |
| the second hop of those two, and the storm | 237 |
| checkpoints, coded | 152 |

Bytes are not what fills the cores: by the measured 7 ns at each end, all of these take 10 of 150. They were left as they are.

## What was built
- **Strides for all frames to keyed cells,** whoever makes them, but for deduplicators (`dataflow/fan.rs`).
- **Lines.** The senders of one site share a relay in each other site, for each kind of cargo. Their messages come at the same time, so the relay gathers them with a short wait. A site has 24 lines, which are dealt evenly to its carriers (`net/haulage.rs`). Alarms' frames pass through nodes without keyed cells.
- **One acknowledgement for 400 ms** of such packets, from version 7. A packet says how much haste it is in, so a relay no longer decodes what it passes on.
- **A node's frames for a relay wait for its other cells' jobs,** for 1.5 ms, or 25 ms if they are bulk.

## Each change's gain
By the model of [bulk on 150 small machines](bulk-at-scale.md#a-model-that-shows-it), with 180 µs a packet and 8 ns a byte, 400,000 meters and 256 batches under way. One run each, which checks no value. The last change came after these runs.

| The storm beside idle meters, at 33 waves a second | Packets a second | The mean core |
|---|---|---|
| none of the first three | 81,000 | 22% |
| **all three** | **36,000** | **10%** |
| but a relay for each sender | 66,000 | 18% |
| but an acknowledgement for each packet | 43,000 | 12% |
| but no strides from the tariffs | 41,000 | 12% |
| and strides of 200 ms, not kept | 30,000 | 9% |

| The history's first 3.5 s, in two spans | Million readings a second | Packets a second | Alarms' p50 and p99, ms | Frames missed |
|---|---|---|---|---|
| none of them | 5.9, 20.4 | 130,000, 137,000 | 229 and 372, 135 and 250 | 462, 525 |
| all three | 13.1, 28.5 | 88,000, 87,000 | 73 and 113, 71 and 92 | 126, 0 |

The load began 0.3 s sooner in the second run, which flatters its first span. Its checkpoints are a tenth of the real ones.

With all four, `scenarios/lanes/many-cells-feed-many.toml` has 534 packets a wave in place of 1,252, and its sums wait 181 and 261 ms at p50 and p99, in place of 205 and 309.

## The cost
- From 64 nodes up, a keyed cell that reads a plain reactor, such as a tariff, waits for the end of a stride. That adds about 50 ms to a bill or a read of one, by count.
- A sender notices a dead relay of bulk 400 ms later, unless the leader's view tells it first. Twins in other sites use other relays, and a blob's second try still goes straight after 250 ms.

## What was not built
- **A gap between waves by the leader's whole load.** The real leader is 76 to 88% busy, but roots with several times its packets are about 35% busy. Half as many waves had taken it [only from 72% to 61%](trees.md#the-busiest-machine). So most of its load goes by its clients and its host, and longer waves would cost the alarms more than they saved. This is inferred, and was not tried.
- **Brief acknowledgements of waves.** They would save bytes and decoding, but no packet. No function that handles reports has over 0.4% of the leader's core.
- **Strides of 200 ms** save one point of the cores, for 50 ms more on each bill.
- **Frames from one twin only** would halve the messages, but lines already put those into the same packets.

## Left
The log's 12,000 packets and a sync on each node in each wave are now the largest part. Far sites, which no quorum of a small block needs, could get their waves in strides.
Each blob of a state still costs 150 packets and as many acknowledgements, since those are its credit.
