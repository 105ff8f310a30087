# Why some loads were slower than on 0.3.0

## The problem

Four loads were slower than on 9cf80ea, and none had been traced. These are the worst of three runs of 60 s on `f8cb614e`, or one run where marked ¹.

| | p50 and p99, ms | on 9cf80ea | cores | on 9cf80ea |
|---|---|---|---|---|
| the storm | 3.1, 6.8 | 2.5, 16.7 | 4.3 | 5.0 |
| the dated storm | 10, 44 | 66, 342 | **13.1** | 9.0 |
| 20 million updates a second ¹ | **19**, 41 | 7.4, 68 | 14.8 | 12.9 |
| Halvard times 10 on 30 nodes ¹ | 26, **195** | 19, 87 | 19.4 | 14.2 |
| a retune among 800,000 signals ¹ | in force after **4.5 s** | 2.2 s | | |

All runs below are single ones of 8 to 25 s, unchecked, on 32 virtual cores with no other work. The host was at times short of CPU: 9cf80ea's median at 20 million a second was 8 ms on one
machine and 22 on another. So only runs from one machine are compared. The profiles are from a crowded machine, at a lower rate and a fixed pace. [The earlier figures](earlier-figures.md#against-030) have the long runs.

## A tally for each source

We first suspected the new scheduling, and took its parts out by switches ([the patch](tried/wave-switches.patch)). The host was short of CPU, so only large differences count.

| without | 20 million: p50, cores | times 10: p99, cores | dated: p50, cores |
|---|---|---|---|
| (9cf80ea) | 22, 11.8 | 124, 15.7 | 3.4, 9.0 |
| nothing | 32, 14.1 | 140, 18.8 | 13, 13.2 |
| cells that are apart | 23, 15.0 | 117, 19.9 | |
| encoding ahead, brief jobs in place, and passing long jobs | 21, 14.4 | 128, 20.1 | |
| all those, and the regions' limits | 19, 15.6 | 137, 19.9 | 8.1, 12.6 |
| checkpoints | 20, 14.1 | **61**, 18.0 | 15, 10.7 |

No switch gave the cores back, so the cost was in the cells. There `undated_tally` had 7% of all time, ten times what 4,000 edges a wave explain.

A tap carries a hash of its input's name if the reader must tell meters apart. Every counting kind got one, though only `peak` reads it. Sources share a tally only if their taps are equal.
So Halvard's `count` and `window` gave each of its 40,000 sources a tally of its own, in place of 1,000, and each tally has four readers. A kind now says whether it goes by meter.
CI's counts of jobs, packets and bytes could not see this, so a test counts the tallies.

With that, and with a source's route inlined so that a batch's cache misses overlap, on a quieter host:

| | p50, p99, cores | on 9cf80ea |
|---|---|---|
| 20 million | 9.3, 77, 13.5 | 8.3, 41, 13.2 |
| times 10 | 21, 92, 16.6 | 21, 105, 14.9 |
| dated | 4.7, 28, 12.4 | 3.2, 90, 8.5 |

The 77 ms are the first second's. After it the p99 is 17 to 27 ms. The two changes were not timed apart; the route had 2% of the profile.

## Tried and not kept

Their code is in two patches, for [pace and turns](tried/relative-pace-and-turns.patch) and for [seals](tried/scattered-seals.patch).

| option | outcome |
|---|---|
| A cell is apart only if it is three times slower than what some small batch needs | 20 million: p50 9.3 ms against 9.6. The gain in the first table had been the host's noise |
| The cells of a small cluster take turns to write their states, over a second | times 10: p99 92 against 90. With the first option, the dated storm's p50 rose from 4.7 to 6.7 |
| Seals start at scattered times, over half a second | times 10: p99 94, against 90 to 98 on other machines |
| No encoding ahead | 0.4 to 0.8 cores less, but the dated storm's p99 rose from 35 to 49 |
| A replay may take three times as long, so checkpoints are rarer | the dated storm wrote 39 MB/s for 85, on 11.8 cores for 12.5. A cell that loses both runners would be out that much longer |
| Only jobs of 100 µs run in place | the storm took 5.8 cores for 4.1, at the same p99 |
| A small series keeps its index and buffers when it is sealed | no gain could be seen, and it costs up to 2 KB a source |
| No checkpoints before an edit's hold | in force after 2.5 s for 3.3, but the longest wait was 374 ms for 222 |

**The tail on 30 nodes** is about 100 ms in each second with a checkpoint, and 25 in the others, on both versions. Spreading the writes or the seals does not move it, and acknowledgements have it too.
The marked wave itself and the shards' tables are the suspects that are left.

## Dated readings

The profile is flat, with no function over 5%. Of the nodes' samples, the series store has 15%, the engine 13%, sources 8%, encoding 8%, packs 5% and the allocator 4%.
Each reading is judged and kept four times, in two cells with twins, at about 7 µs each. Appending it to one log for each cell and sorting that later would take about 15 ns.
A source of five keys is sealed after 40 readings, and its short run is written again each time.

We took out three costs:
- Each change looked up a track that it does not have (1.4%).
- A price was found by decoding up to 128 entries of its record, and is now read from the newest end (1.3%).
- A reading of its wave's own millisecond made its bill build all its wires again, and sort the heads of all its meters.

The last seemed the likely cause, since the crowded machine's long waves would hide it. **It was not:** the storm took 12.5 cores after it and 12.4 before, on two machines.
The pace turns spare time into more waves, so small gains do not show as cores. What is left needs plain sources to share a store, as keys do, and one cell to judge a reading for all.

## An edit

| step of a retune among 800,000 signals | s |
|---|---|
| the node that takes the request makes the next graph | 0.65 to 0.97 |
| the leader makes it again | 0.73 to 0.93 |
| the cut and the tables | 0.33 to 0.40 |
| what must move, and packing | 0.37 to 0.39 |
| every node unpacks it and lays out its engines | 0.41 to 0.47 |
| checkpoints before the hold | 0.40 to 0.54 |
| the hold, and telling the nodes | 0.07 |

9cf80ea built its engines after the edit was in force, while writes waited. The other steps grew with the passes that dated edits need.

Two thirds of laying out an engine's slots were cache misses in a hash table. A bitmap with counts took its place, and the cut no longer works out again what each reactor holds: 3.6 s.
Planning looked up every source by name to see whether the edit lists it, and decompressed each section for each pass. Without those it takes 3.3 s.
Copying the graph's tables would take milliseconds, so 100 ms needs a graph and engines that are [patched in place](edits-and-state-in-place.md#runners-that-go-on).

## Overload

This had not been measured since 0.1.0, which served 54 million updates a second. Over 15 s, 9cf80ea served 23 million and this version 14. The nodes' own threads take 1.4 cores together, so the leader's is likely the limit:
the benchmark has 600,000 writers with batches of 50. Giving turns about doubles the leader's work for a batch, in the crowded machine's profile.

Every wave looks at each waiting writer's next batch four times, which was a cache miss each. That batch now lies in the writer's row, and the sort makes use of the order that is there.
Two runs then served 19 and 22 million, against 26.5 on 9cf80ea. Without the regions' limits it was 20.

## Users' kinds, and a check that fell behind

Users' kinds on 30 nodes with slow links had 1.34, 1.44 and 1.72 times the p99 of standard kinds, in release builds. Their medians differ as much, so it is the votes' hops and no tail.
[Two of three](two-of-three.md) has that design. We tried nothing on it.

The oracle checks the dated storm at a third of its pace, and a long run prints a minute's latency only once that is checked. We ended the run of ten minutes 40 s after its traffic, and so have latencies for three.

## The long runs

The host was very short of CPU in 9cf80ea's third round, so the manual leaves that out for the heavy loads. Its p99 was 787 ms in the dated storm, 86 at 20 million and 224 on 30 nodes.
Its only overload of 60 s was in that round too: it served 17.4 million a second, with 250 ms at most from a receipt to the sink.
This version's third storm, which came next, had a p99 of 13.4 ms against 5.9 and 6.9. The host was somewhat short of CPU at some time in that round, and we do not know whether it was then.
