# A crowd waits at the gateways

## The problem

[1,000 nodes](where-the-time-goes.md#1000-nodes) served 21 of 30 million updates a second, with an election at the start. Offered four times that, they served 5 million and lost their leader.
With 20,000 writers, five nodes served a fifth of the load.

We had blamed the leader for the start and the clients' throttles for the rest. The throttles only passed on what the primaries did.

## The start

Each of 320 gateways could send the leader 4 MiB unasked, so a second of the storm reached it before it could answer anyone.

| Option | Outcome |
|---|---|
| A logged flag that gives unknown names to their hashed shards | Not built. A shard cannot tell a new name from one of the leader's, so the hand-over and its model would change |
| Hash all writers from 200 nodes on | Measured below, with `ingest_shards=32`. It gives up the express lane for light loads |
| A word in the heartbeat that the leader is crowded | Not built. It comes 100 ms late, which is 24 MB, and does nothing for a client that moves to another gateway |
| **Each gateway has a share of the lane. Past it, the gateway holds a writer's batches and asks who owns it** | Chosen, past 200 nodes. The leader adds up what the gateways are offered, and lends in the wave that answers. `Lend`, `Recall` and `Return` are as before |

In `scenarios/lanes/a-storm-begins-at-many-gateways.toml` the leader sent 3,291 of 4,004 batches back, and now sends 259. The p99 fell from 647 to 501 ms.
Two further changes hold at any size. The batches of a writer that has just been lent are sent back at once, without a turn. And a wave takes no further question apart after 8,192 batches.

## Refusals that were no overload

| Rule | Why it misfired | Now, past 200 nodes |
|---|---|---|
| A primary takes almost nothing while its oldest blob is over 460 ms old | At this size a write takes 350 ms with next to no load, and 500 to 600 in a storm | Two gaps and two saves do not count |
| The shards have no credit while a cell is 1 s and 64 MiB behind | 64 MiB is a quarter of a second of this storm, and some cell was a second behind every few seconds | 1.64 s at 1,000 nodes. So it is for a full region, which was 1.32 |
| A primary's first blobs may put 512 KiB on its links | That is 500 bytes for each member | 4 KiB for each |

`scenarios/lanes/slow-saves-are-no-queue.toml` shows the first on 16 nodes: 6,418 refusals and p99 4,166 ms before, and none and 451 ms after. The other two come from the machines' logs, and have no test.

A client's throttle doubled only after a second without any refusal. It now doubles once eight saved batches have made up for each refused one, or a round trip's for all. What that gains alone was not measured.

## On 40 machines

One run each, for 60 s and not verified, each on other machines. The hosts took about a fifth of all cores, and over 30% of up to 14 machines.

| 30 million a second | Served | p50, p99 | Elections in the storm | Syncs a second |
|---|---|---|---|---|
| `e07181bb`, all writers hashed | 22 million | 11 s, 32 s | 0 | 22,000 |
| shares, the first two rules and the throttle | 19 million | 15 s, 56 s | 0 | 50,000 to 110,000 |
| the same, offered 120 million by writers that shed | 21 million | | 0 | the same |

So the elections are gone, and an overload keeps its goodput. Waits were normal 5 s after its end. But the storm was served no better, and lent writers fared worse than hashed ones:

- **Each shard's fragment had a sync of its own.** Fragments wait for the next block only while the leader sees live writes, and it sees none once all writers are lent. Past 200 nodes they now always wait.
- **Writers kept moving.** The first 745 made all shards busy, and the rest went to whichever did not refuse. The leader then moved writers off those. A flood is now lent by hash, and over 1,024 lent writers are not rebalanced.

Those two changes came after these runs, as did the larger first blobs and the later limit for a full region.

## 20,000 writers

We had suspected the size of the checkpoints. But writers that take turns, and are more than `busy_writers`, were each woken from the resting table for every batch, at about 15 µs. A new leader replayed that in one turn of 3.5 s, was deposed, and so were 35 more.

From version 6 on, a writer that has written within 5 s stays at hand, up to 16 times `busy_writers`.

| Five processes on a machine with a load of over 100, one run each | Elections |
|---|---|
| `e07181bb` | 36 in two minutes |
| active writers stay, but each batch draws two to see whether one has paused | 24 in two minutes. The draws' cache misses were the largest item in the profile, and the log's replay no longer counted as work |
| only a writer that comes in draws, such batches count as work, and a wave takes 8,192 apart | 0 in 45 s |

That machine could not say what is served, and none of the three runs finished in its time. With `ingest_shards=1` and half the load, the second build served 70,000 batches a second on 1.7 cores.

## A change of the program

A block with a large checkpoint is now cut by a job, as one with many batches is. Past 200 nodes, the next program is unpacked at a low priority. Neither has been measured at 1,000 nodes.
Every node still works out the demands of an unchanged graph anew.

## What is left

- **A wave costs too much.** With 32 shards awake and next to no load, 1,000 nodes take 84 cores. The profile is flat, with the kernel and the tunnel on top. The leader now finds its peers by hash, which was its largest item on 150 machines; the gain was not measured.
- **A batch that was sent twice and then refused is in doubt,** so its client is told `unavailable`, and moves all its writers off that gateway. That happened 2,000 to 9,000 times a second.
- **A primary's turn has no bound.** With 20,000 writers, one node's turn took 1.7 s, of which 0.4 s were on a processor.
- **A founding can cost elections.** One of these two had nine in 26 s.
