# Where the time goes on 150 small machines

## The questions
One machine cannot answer these: 150 nodes would share its cores, and its hosts neither stall nor differ.

1. With 4 million meters beside the storm, how far is each phase from the hardware's limit, and what do the machines do meanwhile?
2. Do [the rules for load](lateness-and-load.md) and [the lazy repair of history](lazy-repair-of-history.md) trigger on real machines, and do they end 0.5.0's cascade?
3. What does it cost to lose the leader's machine and get it back empty, and to replace machines at new addresses?

## The first table: `c703c80d`
One run, with default settings, 4 million meters, 8 days of history, and the storm throughout. Every key and every frame was right. [The earlier figures](earlier-figures-at-scale.md#150-small-machines) have the machines, and `benchmarks/machines.py` took a sample of each in every second.
From 149 s into `history` on, two machines were replaced at new addresses, and the leader's was destroyed and came back empty. The second replacement was not through until `supplier_move`.

A machine has *finished* once it has done 95% of its computing in the phase. The shares are of all processors' time until 90% had. *Messages* are the node's own thread, its clients' threads, and the kernel with the network's tunnel.

| Phase | Took, s | Limit, s | Half, 90%, all finished | Computing | Messages | Disk | The host | Idle | Alarms' p50, p99, longest, ms | The idle ones wait for | The last are last by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| only the storm | | | | 0% | 22% | 3% | 2% | 72% | 438, 600, 708; the limit is 63 | round trips: two saves, then 18 deduplicators | |
| `setup`, 12 million mappings | 15 | 0.3 | 11, 11, 14 | 12% | 33% | 4% | 7% | 44% | 678, 1,348, 2,552 | batches that primaries shed | a slower machine |
| `history`, 3.1 billion readings | 398 | 9, or 58 through the one client | 368, 373, 392 | 4% | 33% | 6% | 5% | 52% | 642, 2,847, 7,242 | two regrouping cells | a fault: a new twin of one of those replays |
| `day`, 388 million | 80 | 1.2, or 7 | 73, 76, 77 | 4% | 37% | 6% | 6% | 47% | 674, 1,269, 2,972 | the same | no tail |
| `singles`, 16 million | 34 | 0.4, or 2 | 31, 32, 34 | 5% | 37% | 6% | 6% | 46% | 718, 1,503, 3,322 | the same | no tail |
| `month_close`, an edit | 117 | 5 | 108, 116, 117 | 2% | 35% | 6% | 6% | 50% | 595, 8,188, 9,142 | checkpoints, which take turns. The edit was refused once | no tail |
| `corrections`, 7.7 million | 61 | 0.9 | 52, 54, 59 | 13% | 36% | 6% | 7% | 38% | 663, 6,054, 6,480 | the slowest keyed cell of each wave | more work, and hosts that take up to 29% |
| `spot_reissue`, 1.7 billion priced anew | 9.7 | 0.2 | 3, 8, 10 | 10% | 33% | 6% | 6% | 44% | 599, 906, 1,070 | the same | hosts that take 26 to 28% |
| `supplier_move`, 500,000 | 10.5 | 0.2 | 9, 9, 10 | 14% | 28% | 5% | 6% | 48% | 489, 807, 925 | the same | the same |

| One request at a time, in ms | p50 | p99 | Limit |
|---|---|---|---|
| a correction of any age, from the write to the sink | 350 | 554 | 63 |
| a change of a mapping | 365 | 482 | 63 |
| a meter's last 30 days | 197 | 243 | 31, a save |

**The limits** are counted, from these measurements of 12 idle machines: a core sends or receives 136 MiB a second, which is 7 ns a byte, and a disk writes 250 MB a second.

- A reading of a series has 2.7 bytes. It must travel 8 times: to a gateway, to a primary, as 4 bytes of fragments for each of its own, and to two twins. With both ends and its stripe that is 340 ns. Decoding, coding and two copies of the best model of the engine add 85.
  So 150 cores could take 350 million a second. The one client's link carries 53 million. The disks would need an eighth of the cores' time.
- A single reading or a mapping is counted with 16 bytes and 0.66 µs to decode, so 2.5 µs. A correction is counted with 16 µs, since it reads a page, and a repriced reading with 2 ns on each twin. Each phase also gets 0.1 s for a save.
- An edit needs about three checkpoints, of 1.4 s each if all machines write at once.

The time of an idle processor has no label, so what it waits for comes from the refusals and from the leader's `wave_late` lines.

### What it shows
- **Bulk is 40 to 90 times from the limit, and the engine is not the cause.** The median machine computed for 13 s of `history`'s 398. The runners of the two cells that add up feeders and suppliers computed for 112 to 135 s, beside messages that took as long, and gateways refused four batches in five for them.
  Their twins on slower hosts took 100 ms for each wave of 50, and fell 1,000 waves behind.
- **Messages cost eight times as much as computing.** The storm alone takes a quarter of all cores. Each node synced 113 times a second. In `history` the nodes sent 218 GB and logged 111, and the devices wrote 276.
- **A checkpoint takes 30 to 40 s,** and all else waits for those: the edit, and each step of a replacement. The leader is 85 to 95% busy during one, and 45% between.
- **The cascade is gone.** The allowance for load rose to 500 ms after each fault, and ebbed. There were 4 wrong verdicts in 19 minutes, where 0.5.0 had 76 in 150 s on other machines.

| Fault, during `history` | The alarms' longest wait | |
|---|---|---|
| none, for 148 s | 1.9 s | |
| a machine is replaced at a new address | 1.9 and 2.8 s | The dead members left after 169 and 383 s. The newcomers got only what was not covered |
| the leader's machine is destroyed | 7.2 s, and 9 s with waits over 2 s | The first wave was saved after 711 ms, and its outputs came after 2,236. The new leader stalled for 473 ms and was deposed |
| it is back, empty | 3.0 s | 0.5.0 had 64 s |

`can_lose` was 0 for 102 s in all, in six spells after the leader's machine was back. [The lazy repair](lazy-repair-of-history.md#on-150-machines) has the cause.

## After the express lane, slots and the live nodes
**The questions:** what do those gain on real machines, and what is the limit then? Do alarms need nodes of their own?

One run of `42c924ff`, on other machines, with 4 days of history. Every key and every frame was right. One machine was replaced at a new address in `history`, and then the leader's was destroyed and came back empty.
The storm's writers went to the leader, as they do by default. So this table and the first differ in more than the program. 0.5.0 did not run on these machines, nor did alarms on shared nodes.

| Phase | Took, s | Limit, s | Half, 90%, all finished | Computing | Messages | Disk | The host | Idle | Alarms' p50, p99, longest, ms | The idle ones wait for | The last are last by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| only the storm | | | | 0% | 24% | 2% | 5% | 69% | 68, 114, 138; the limit is 63 | one save | |
| `setup` | 16 | 0.3 | 15, 16, 16 | 7% | 30% | 2% | 6% | 54% | 99, 699, 878 | refused batches, and a needless election | no tail |
| `history`, 1.5 billion readings | 275 | 4.5, or 29 through the one client | 252, 266, 275 | 4% | 36% | 3% | 8% | 50% | 107, 544, 1,505 | frames that are pulled again | a fault: the machine that came back empty |
| `day` | 90 | 1.2, or 7 | 86, 87, 90 | 4% | 32% | 3% | 7% | 55% | 100, 273, 428 | the same | more work |
| `singles` | 48 | 0.4, or 2 | 43, 45, 48 | 3% | 30% | 2% | 8% | 56% | 104, 311, 493 | the same | more work |
| `month_close` | 41 | 5 | 40, 41, 41 | 3% | 31% | 3% | 8% | 55% | 115, 1,665, 2,148 | checkpoints, and a needless election | no tail |
| `corrections` | 36 | 0.9 | 32, 33, 35 | 13% | 30% | 2% | 9% | 46% | 296, 1,424, 1,561 | the leader, which was 93 to 99% busy | more work |
| `spot_reissue`, 1 billion priced anew | 2.3 | 0.1 | 2, 2, 2 | 6% | 19% | 1% | 5% | 69% | 140, 487, 513 | one machine, which computed for 1.2 s | more work |
| `supplier_move` | 6.9 | 0.2 | 5, 7, 7 | 11% | 24% | 1% | 5% | 59% | 104, 347, 415 | a few machines | more work |

| One request at a time, in ms | p50 | p99 | Limit |
|---|---|---|---|
| a correction of any age, from the write to the sink | 206 | 439 | 63 |
| a meter's last 30 days | 292 | 437 | 31 |

- **Alarms wait a sixth as long at the median.** Their p99 met its target only in the 2 s before the load, and was 248 to 293 ms in the quiet phases after it. Syncs fell from 113 to 46 a second on each node.
- **Bulk got slower: 5.6 million readings a second, against 7.7.** No machine's computing limits it now: the busiest computed for 14% of the time.
- **What stands in the way is the fan-in from 105 meters' cells to 18 feeders' cells.** The nodes logged `frames_missed` 3,200 times a second and `feed_probed` 2,500 times, against 115 and 140 before. They sent 960 MB a second, against 550, and gateways still refused four batches in five.
  Those frames go through relays, and the two busiest machines of a run on `1743a7b4` ran alarms and passed on 10 MB a second. That run loaded 5.8 million a second, and was stopped before its check. Why the frames have gaps is not known.
  One guess was that a backlog goes straight as bulk, and overtakes the frames at a relay. A build that sends no relayed backlog as bulk still missed 6,500 frames a second, and loaded one day at 4.6 million a second. That run had no fault and every key right, and its alarms' p99 was 167 ms before the load and 196 in it.
- **Two elections had no fault behind them,** after silences of 222 and 311 ms of a leader that is 70 to 80% busy. They cost 0.9 and 2.1 s.
- **There were 6 verdicts on live nodes in 13 minutes.** None of them had sent the leader a packet for over 550 ms.
- **Do not spread live writers over far sites.** On `1743a7b4`, 20 s of the storm alone had p50 65 and p99 108 ms through the leader, and 129 and 274 with `--spread`. Those two runs were not verified.

| Fault, during `history` | The alarms' longest wait | |
|---|---|---|
| a machine is replaced at a new address | 0.4 s, and 1.5 s once in the minute after | The dead member left after 105 s |
| the leader's machine is destroyed | 1.2 s | The first outputs came after 1,027 ms, and the backlog's after 2,357 |
| it is back, empty | 0.8 s | `can_lose` was whole 111 s later |

`can_lose` was 0 or 1 four times, for about a second each, three of them at an election. It was 20 to 31 for 17 s after the leader was lost.

## After the fan-in, young checkpoints and gathered logs
**The questions:** does bulk reach 15 million readings a second beside alarms at 150 ms? What do lost sites, a power cut and a stopped leader cost in the load? None of those three had been measured with meters.

### Four builds on the same machines
One run each. The hosts took 11 to 16% of the cores, and up to 23% of the leader's. The data lay on a device that can lose power, whose writes cost more than the main disk's.

| | `618d3f5f` | `75fc70bb` | `e6f5a9ca` | `2ff11ffe` |
|---|---|---|---|---|
| What it adds | | reports are dealt to the feeders' cells, in strides | admission allows for distance, and checkpoints stay young | a node for each feeders' cell, and a faster engine |
| Days, `--window` | 2, 16 | 4, 32 | 6, 32 | 3, 32 |
| History, million readings a second | 4.5 | 7.8 | 11.6 | 15.0 |
| Frames missed a second | 3,500 | 30 | 150 | 100 |
| The median machine is busy | 48% | 52% | 63% | 70% |
| A checkpoint in the load | 18 to 70 s | 22 to 45 s | 18 to 29 s | 18 to 23 s |
| Alarms' p50 and p99 in `history`, ms | | 147, 471 | 199, 974, with a hand-over | |
| `month_close` | | 57 s | 26 s | |
| What limits bulk | the feeders' cells, which are 1 s behind | four nodes that run up to seven such cells | the same, and checkpoints | the cores |
| Every key checked | no, it had no leader | yes | yes | no |

- **The machines' time in `2ff11ffe`,** by profiles of eleven: the network's tunnel 23%, the node's thread 17%, the kernel's workers 11%, reactors and checkpoints 10%, clients 3%, the disk's thread 2%, and 32% idle.
- **Young checkpoints cost the alarms.** Each rewrote 2.4 of 2.9 GB, and once its turns ended, the nodes logged 1.1 GB a second. Each second's p50 was then 250 to 450 ms, against 100 to 130.
- **A leader on a busy host is the other cause.** With 22% of its core taken, it was 98% busy and the p50 was over 200 ms. With 5% it was 120.

| Fault in the load: the alarms' longest wait | `618d3f5f` | `e6f5a9ca` |
|---|---|---|
| one site is cut off for 8 s | 0.5 s | |
| a near site is paused for 8 s | 1.4 s | |
| two sites are cut off | 5.9 s | 3.2 s |
| 74 nodes are cut off | 15 s | |
| the leader gets SIGTERM | **no leader for three minutes,** when we gave up. All lost power after 20 s of that | 2.0 s |
| a machine is replaced | | 34 s. The dead member left after 68 s |
| all lose power | | 63 s, with 7 s of backlog before it. A leader was elected 2.5 s after the starts |

- **The election that never ended.** The checkpoint was 6,000 waves old, and no candidate had that log whole. So every promise brought its fragments, 600 to 850 MB for each bid, to one core. Bids timed out while the promises of earlier ones still came.
  The storm alone had never shown it, since its checkpoints are seconds old.
- **The 34 s were not the replacement's.** The leader's core was full, so it lent the storm's writers, which then queued with bulk and were throttled. `75fc70bb` had 21 s after `month_close`, with no fault.

| The storm alone for 40 s, verified, in ms | p50 | p99 | longest | cores |
|---|---|---|---|---|
| 0.5.0 | 95 | 187 | 296 | 7.4 |
| `618d3f5f` | 70 | 127 | 205 | 8.4 |
| the same, with dated readings | 162 | 446 | 590 | 23 |
| `d5ff623d` for 60 s: the leader is cut off | | | 722 | |
| then two leaders get SIGTERM, 0.6 s apart | | | 637 | |

### The table for `b7888b9e`
One run on other machines, with default settings, 4 days of history, `--window 32` and no fault. Every key and every frame was right. The limits are counted as in the first table. The timed corrections and mappings did not run.

| Phase | Took, s | Limit, s | Half, 90%, all finished | Computing | Messages | Disk | The host | Idle | Alarms' p50, p99, longest, ms | The idle ones wait for | The last are last by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| only the storm, its first 2 s | | | | 0% | 27% | 1% | 10% | 62% | 153, 275, 316; the limit is 63 | one save, and the leader | |
| `setup` | 12 | 0.3 | 9, 12, 12 | 10% | 38% | 2% | 13% | 37% | 135, 444, 562 | refused batches | a full machine, whose host took 23% |
| `history`, 1.5 billion readings | 89 | 4.5, or 29 through the one client | 82, 84, 89 | 7% | 42% | 2% | 12% | 37% | 144, 382, 529 | the fullest machines: a third of the batches sent were refused | no tail |
| `day` | 26 | 1.2, or 7 | 23, 25, 26 | 7% | 42% | 2% | 12% | 38% | 142, 325, 399 | the same | no tail |
| `singles` | 8.5 | 0.4, or 2 | 9, 9, 9 | 8% | 40% | 2% | 13% | 37% | 146, 313, 381 | receipts: almost nothing was refused | no tail |
| `month_close` | 39 | 5 | 38, 39, 39 | 3% | 37% | 3% | 15% | 42% | 194, 1,732, 2,161 | four checkpoints, of 23, 9, 5 and 2 s | no tail |
| `corrections` | 28 | 0.9 | 23, 27, 28 | 13% | 38% | 2% | 16% | 31% | 430, 1,869, 1,992 | the slowest keyed cells, up to 5 s behind, and the leader at 97% | more work, and a host that took 48% |
| `spot_reissue`, 1 billion priced anew | 4.3 | 0.1 | 2, 4, 4 | 10% | 30% | 2% | 12% | 45% | 141, 469, 514 | a few full machines | more work |
| `supplier_move` | 5.4 | 0.2 | 3, 5, 5 | 13% | 30% | 2% | 13% | 42% | 144, 485, 512 | the same | more work |

| One request at a time, in ms | p50 | p99 | Limit |
|---|---|---|---|
| a meter's last 30 days | 180 | 294 | 31 |

- **Bulk is 20 times from the limit, and 3 times from the one client's.** It was 60 and 9. In `history` the nodes sent 60 GB and logged 30, the devices wrote 50, and each node synced 40 times a second.
- **What stands in the way is messages,** at six times the computing. The storm alone takes 27% of all cores for them.
- **The alarms' p99 is 2 to 12 times its target.** The leader's machine was 85 to 99% busy, of which its host took about 20 points, and its node's thread about as much. Seconds in which the host took little had a p50 near 100 ms.
- **Routine checkpoints take turns and rest again.** That ended the bursts, and bulk rose further. The price is an older checkpoint: the edit went from 26 s back to 39, and a power cut replays up to 95 s.
- There was no election. Three live nodes were called down in `corrections` or just after it, and one during the check.

The storm alone, without meters, had p50 61, p99 111 and a longest wait of 230 ms on these machines, in 40 s and on 9.1 cores. Two further runs had faults, and every key and frame was right in both.

| Fault in `history`: the alarms' longest wait | `a9ef07cc`, 12 days | `b7888b9e`, 9 days |
|---|---|---|
| the leader gets SIGTERM | 0.39 s | |
| the leader's machine is destroyed | | 0.96 s. Back empty, it counted in `can_lose` after 56 s |
| one site is cut off for 8 s | 0.9 s | |
| two sites are cut off, or paused | 2.2 s, and 1.1 s | |
| 74 nodes are cut off, or 73 as the load ends | 3.5 s, and **39 s** after the cut's end | 0.8 s, and 2.1 s after its end |
| all lose power | 36 s. A leader was elected after 2.5 s, and refused the storm while all cells fetched and replayed | |
| history, million readings a second | 9.2, and about 18 before the first fault | 18.3 |

The 39 s came from two nodes of the far side. When the cut ended, their bids were answered, since the leader was a little late. The winner gathered 4,400 waves over far links for 28 s. `b7888b9e` answers only keepers then.

## 1,000 nodes
`b7888b9e` on 40 machines of 8 cores, with 30 million updates a second for 120 s. One run, and every frame was right. The p50 was 17 s, the p99 82 s and the longest wait 88 s, nearly all of it in the generators' backlog: no receipt came over 1.7 s before its frame. The check took 10 minutes on 8 cores.
[Lateness and load](lateness-and-load.md#1000-nodes-with-the-express-lane) has the runs before it.

The limit is the traffic's own 120 s, with 39 cores by 0.1.0's measurement. It took 177 s and 108 cores for the nodes. Half of the machines had finished after 162 s, 90% after 165, and all after 166.

| Seconds | Served, million a second | To the receipt, mean | Computing | Messages | Disk | The hosts | Idle | The idle ones wait for |
|---|---|---|---|---|---|---|---|---|
| 0 to 20 | 0 to 16 | up to 4 s | 6% | 30% | 4% | 16% | 45% | the leader, which all 9,372 writers ask first. One turn took 1.7 s, and it was deposed |
| 20 to 120 | 16 to 36 | 470 ms | 7% | 36% | 7% | 21% | 29% | the clients' throttles, which refusals keep from growing |
| 120 to 177 | 24, falling | 430 ms | 7% | 33% | 6% | 19% | 34% | the last generators, on hosts that took 30 to 41% |

A receipt alone takes about as long as the target allows for the p99. Over the run, the leader shunned 19 of the 40 machines as slow, each for a minute.

| A second cluster | Outcome |
|---|---|
| 10 million for 70 s, every frame right | p50 634 ms, p99 5.1 s, longest 8.5 s, on 91 cores. The first 12 s made the tail. Later seconds had a p50 of 450 to 1,300 ms, and a longest wait of 1 to 6 s |
| in it, the leader's machine is destroyed | Elected after 767 ms, first outputs after 1,594, the backlog's after 4,285. The longest wait was 4.8 s |
| then 120 million for 20 s, from writers that shed | 4.8 million served, and a wait of 25 s. The leader stood still for 3.5 s and was deposed. Its successor had a backlog of 739 MB. The cluster was ready 15 s after the end, and normal waits were not measured |

**Next:** a storm's first seconds should not pass through the leader. A gateway could send an unknown writer's batches to a shard by its hash, once the leader says that it is crowded.

## The full size under churn
**The questions,** which one machine cannot answer, since the state does not fit it and 150 nodes would share its cores:

1. Do 32 days of 4 million meters load while a machine is replaced every minute, and is every key right in an audit?
2. What do alarms and bills wait meanwhile, how many live nodes are called down, and how soon is `can_lose` whole with that much history?
3. Where does the leader's one core go, by symbol?
4. On 1,000 nodes, do the changes to a storm's first seconds and to edits end the elections, and are 30 million updates a second served?

### The first run: `e07181bb`
One run with default settings and debug events in the log. The program was an incremental build, on which the simulator takes 1.5 times as long as on a release.
Twelve machines were replaced in the first 16 minutes, five of them at new addresses and one the leader's. **Every key and frame was right.** Then 74 disks were wiped at once, and an audit priced all days anew: every key was right again.

| Phase | Took, s | Half, 90%, all finished | Computing | Messages | Disk | The host | Idle | Alarms' p50, p99, longest, s |
|---|---|---|---|---|---|---|---|---|
| `history`, 12.3 billion readings | 1,556 | 1,471, 1,499, 1,528 | 6% | 39% | 4% | 14% | 37% | 0.4, 26, 31 |
| `day` | 60 | 54, 58, 60 | 5% | 42% | 4% | 12% | 37% | 0.3, 1.8, 3.2 |
| `month_close` | 44 | 40, 43, 43 | 5% | 35% | 5% | 12% | 43% | 1.1, 6.3, 7.9 |
| `corrections` | 50 | 44, 50, 50 | 11% | 34% | 4% | 13% | 38% | 20, 32, 34 |
| the timed corrections, with no bulk | 182 | | | | | | | 21, 45, 48 |

It showed what runs of four days, without a change of the members, had not:

- **The leader judged all of the history again and again.** While members changed, that filled its core, and it refused the storm for minutes. [Lazy repair](lazy-repair-of-history.md#a-judgement-that-grew-with-the-history) has the fix.
- **After any edit, the storm's batches were packed by name,** since its writers keep the first graph's numbers. The clients' thread rose from 10% of the leader's core to about a third. With the first cause, that left the leader too slow for the storm alone, and six elections followed.
  A gateway now looks each name up once for each graph, and gives a batch of ints the new numbers. The other option was for clients to renumber, which every client would have had to learn. It was not built.
- **History slows down as it grows:** 7.9 million readings a second overall, and about 5.5 near its end, with no fault. Checkpoints then rewrote 3.3 of 4.1 GB. The feeders' cells, which share nodes with two meters' cells, were 1 to 2 s late and set the admission.
- **A dead member left 63 to 195 s after its drain.** Meanwhile `can_lose` fell as low as 12, for up to a minute.
- **After the 74 wipes,** outputs were back in 45 s, but `can_lose` was still 0 after 12 minutes. The stripes were whole by then, and the log's 500 GB were not.
- **There were at least eight needless elections, and twelve verdicts on live nodes.** The first election came while `perf report` ran on the leader's core, so `trial.sh` now runs that at the lowest priority. The second came just after a profile too.
- A series of `all/energy` by days got no answer in time during the load.

The leader's machine in `history`, by a profile and its threads' counters: the node's thread ran for 23% of the time and was queued for 57%, behind the tunnel (27%), the clients' thread (9%) and the host (13%). No function of its own had over 2%.

### 1,000 nodes, on the way
Each is one run of 60 s at 30 million updates a second, on an incremental build and its own machines, and was not verified. The hosts took 12 to 26% of the cores.

| Build | Served, million a second | p50, p99, s | Syncs a second | Elections |
|---|---|---|---|---|
| `e07181bb`, hashed to 32 shards from the start | 22 | 11, 32 | 22,000 | none in the storm, and nine in the 26 s after the founding |
| with gateways that hold a crowd, and default settings | 19 | 15, 56 | 50,000 to 110,000 | none |
| the same cluster, offered 120 million for 20 s by writers that shed | 21 | 1.6, 7.3 | | none |

## The release candidate
A release build of `9c60edce` with [interim states](interim-states.md) and [the last changes for crowds](a-crowd-at-the-gateways.md), on other machines than the first run. Settings were the defaults. [The earlier figures](earlier-figures-at-scale.md#4-million-meters-on-060) have the faults.

Every key was right, and again in an audit, which took 15 s. The storm's frames were right until all nodes were restarted. Then its sink got none for 60 s, and the benchmark gave it up and **failed the run for that**.
So from `day` on, the waits are those of a second writer with a fiftieth of the storm's rate, beside the storm. Those may be shorter than the storm's own. The limits are counted as in the first table.

| Phase | Took, s | Limit, s | Half, 90%, all finished | Computing | Messages | Disk | The host | Idle | Alarms' longest wait, s | The idle ones wait for | The last are last by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| only the storm, its first 2 s | | | | 0% | 25% | 1% | 8% | 65% | 0.29; the limit is 0.06 | one save, and the leader | |
| `setup` | 13 | 0.3 | 12, 13, 13 | 10% | 36% | 2% | 13% | 39% | 0.41 | refused batches | no tail |
| `history`, 12.3 billion readings | 1,162 | 35, or 232 through the one client | 1,077, 1,118, 1,158 | 7% | 41% | 4% | 14% | 34% | 0.51 before the faults | refused batches, and replays after the faults | no tail |
| `day` | 31 | 1.2, or 7 | 26, 29, 31 | 6% | 38% | 3% | 11% | 42% | 0.9 in its second half | refused batches | no tail |
| `singles` | 18 | 0.4, or 2 | 14, 18, 18 | 4% | 40% | 5% | 12% | 38% | 2.2 | the same | no tail |
| `month_close` | 31 | 5 | 30, 30, 31 | 4% | 35% | 5% | 11% | 45% | 4.4 | checkpoints | no tail |
| `corrections` | 33 | 0.9 | 28, 32, 33 | 11% | 37% | 6% | 11% | 34% | 1.4 | the fullest machines: bills were up to 6.5 s behind | more work |
| `spot_reissue`, 6 billion priced anew | 17 | 0.3 | 7, 17, 17 | 14% | 26% | 3% | 9% | 48% | 0.9 | a few full machines | more work, and a host that took 22% |
| `supplier_move` | 29 | 0.2 | 25, 28, 29 | 16% | 30% | 3% | 10% | 41% | 0.7 | the same | more work |

| One request at a time, in ms | p50 | p99 | Limit |
|---|---|---|---|
| a meter's last 30 days | 326 | 611 | 31 |
| a bill, from its wave to a sink, with only the storm | 210 | not taken; the longest in 50 s was 403 | 63 |

Bills' waits were taken by a sink of 300 keys, from each frame's `time_ms` until it came.

- **History is 33 times from the limit, and 5 times from the one client's.** Messages still cost six times the computing. The nodes sent 954 GB and logged 420, for readings of 33 GB.
- **The two fixes ended the long spells.** In replacements, the alarms' longest wait fell from 31 s to 3.6, and to 13 in the last one. There was no needless election in them, or after the edit, against eight. This run also had a faster build and other changes, so neither fix was measured alone.
- **The leader's core is still full in a replacement.** In the last one it was 2% idle, and refused the storm. It also read and sent fragments for repairs, and its traffic was 11 MB a second each way.
- **Six live nodes were called down** during the nine replacements, and none in the 150 s before them.
- **What stands in the way after a large fault is the checkpoint's age.** A cut of two sites took both runners of some keyed cells and deduplicators. The new ones had 1,200 waves of bulk to replay, and after 30 s the hindmost had done one. Each further fault began that again, and no checkpoint was saved meanwhile.
  The cuts were 30 to 35 s apart, so the time that one of them alone costs the bills is unknown. It is over 35 s. Two of the three cuts ended in an election.
- **Interim states did not bring the storm's sink back.** After the restart a leader saved waves within 7 s, and runners were started from such states. But that sink resumed from a wave that was 2,400 past the checkpoint. A later sink from about that wave got its first frame after 125 s, beside the load and three other such replays.
  A sink that starts from a snapshot was not timed. The restart killed all nodes and removed their anchors in memory, but lost no unsynced writes.
- **Three nodes were killed for lack of memory** after the load, at 3.7 GB. Each time, a plain `bench` was reading the values of all signals, which here have 4 million keys each. That cause is inferred from the times, and from the thread for reads being busy on the first. So the storm beside idle meters was not measured, but for the load's first 2 s.

| The storm alone for 40 s, in ms | p50 | p99 | longest | |
|---|---|---|---|---|
| 0.5.0, not verified | 101 | 182 | 224 | before the load |
| this build, verified | 109 | 265 | 327 | after it, with nine machines replaced |
| again, not verified | 134 | 356 | 520 | |

The leader's machine was one of the nine, and its host took 37% of the core in both runs. So these do not compare the builds, and a regression since `b7888b9e`'s 111 ms is not ruled out. The leader did not resign.

### 1,000 nodes
The same build, with 30 million updates a second for 120 s. Every frame was right, and there was no election. The limit is the traffic's own 120 s, with 39 cores. It took 121 s, and 115 cores.

| Half, 90%, all finished | Computing | Messages | Disk | The hosts | Idle | p50, p99, longest | The idle ones wait for | The last are last by |
|---|---|---|---|---|---|---|---|---|
| 118, 119, 120 s | 8% | 38% | 4% | 19% | 30% | 0.85, 4.8, 11 s | two saves and waves of 84 ms: a write took 350 to 500 ms at its gateway | the first 15 s, and then likely the 6 to 14 machines whose hosts took over 30% |

Syncs fell to 13,000 a second. The storm reached its full rate after 7 s, against 20 for `b7888b9e`. Ten live nodes were called down.

The waits during the edit are unknown: `bench --parts` sends numbers whose names it has not resolved, so its writers stop at any edit. The last storm of 10 million a second stalled for 5 s at its end, which was not traced.

## Three builds on the same machines
The last trial left two questions, which need 150 machines and the same leader for every build.

1. Is the storm alone slower on the release than on `e07181bb` and on 0.5.0?
2. After a power cut in the national load, do interim states shorten the alarms' wait, do nothing, or lengthen it?

All ran on one set of machines, with release builds, default settings, fresh folders and the same founder. Each build was driven by its own `bench`.

### The storm alone
The builds took turns, for 40 s each. Every frame was right, and the founder led throughout.

| Round | Build | p50 | p99 | longest, ms | The leader's host took |
|---|---|---|---|---|---|
| 1 | 0.6.0 | 69 | 222 | 283 | 11%, but 35 to 55% for 7 s |
| | `e07181bb` | 67 | 114 | 169 | 11%, and at most 29% |
| | 0.5.0 | 147 | 408 | 567 | 44% |
| 2 | 0.6.0 | 114 | 421 | 575 | 43% |
| | `e07181bb` | 100 | 246 | 343 | 36% |
| | 0.5.0 | 104 | 220 | 327 | 20% |
| 3 | 0.6.0 | 74 | 128 | 172 | 9% |
| | `e07181bb` | 80 | 134 | 195 | 11% |
| | 0.5.0 | 93 | 167 | 246 | 9% |

**No regression shows, and the same machine was not enough to compare builds.** Its host's share changed from second to second, and the waits followed it. In the first run, the eight seconds with a p99 over 180 ms coincide with the host's spell.
Only round 3 had like conditions. There the release equals `e07181bb`, and beats 0.5.0 by a fifth.

The release still had the worse p99 in two of three pairs, so a greater sensitivity to a starved leader is not ruled out. Its leader sent 7% more bytes than that of `e07181bb`, and used no more processor time.

### A power cut
The load had 4 million meters, 5 days and `--window 32`. Nearly a minute into `history`, all nodes lost their power, their unsynced writes and their anchors in memory. There was no other fault, and one run of each build. Times count from the cut.

| In s | 0.6.0 | `e07181bb` |
|---|---|---|
| all nodes were started again by | 3.8 | 4.7 |
| a leader was seen | 5, at 10 ms from the writers | 7, at 60 ms |
| a new sink of one alarm had a frame by | 12 | 16 |
| **the longest wait of the storm's sink** | **15.1** | **16.5** |
| its waits were under 1 s again | 17 | 31, after a second stall of 8 |
| bills were back | 39 | 32 at most |
| `can_lose` rose from 0 | 64 | 55 |

The release went on to the end, and every key was right. The other run was stopped after a minute, unchecked.
The bills' sink spent its first 30 s on a dead connection. That hides the older build's true figure, but not the release's, which still answered 503 at 34 s.

[Interim states](interim-states.md#on-real-machines) did the alarms no harm, and did not shorten their longest wait by more than the restart's own spread. The earlier 36 s, on other machines, and the 60 s after a series of faults were not seen again.

## Bills, timed
**The questions,** which one machine cannot answer, since the state does not fit it and 150 nodes would share its cores:

1. On `0ce7838d`, which messages and which functions take the machines' time, and which bytes make 463 GB of traffic from 15 GB of readings? What do bills wait for when two sites are cut off?
2. On 1,000 nodes, does the gateways' shared allowance carry a sudden storm, and a fourfold overload?
3. After the changes, do bills keep the 2 s through each fault, with every key right?

### Before the changes: `0ce7838d`
One run of 8 minutes with default settings and debug events, not verified. The program was an incremental build with a count of messages by kind, which is in no release. Bills' waits run from a receipt to a sink, and alarms' from the due time.

| Stretch | Computing | Messages | Disk | The host | Idle | The leader's idle | The checkpoint's age, s | Alarms' longest wait, s | Bills' |
|---|---|---|---|---|---|---|---|---|---|
| only the storm, 25 s | 0% | 29% | 2% | 4% | 65% | 25% | 9 | 0.22, with a p99 of 0.14 | |
| the first 85 s of `history` | 8% | 43% | 2% | 7% | 40% | 15% | 66 | 1.2 | 2.7 |
| two sites are cut off for 45 s | 7% | 27% | 2% | 4% | 61% | 29% | 98 | 0.3 | 17 |
| 110 s more of `history` | 5% | 42% | 2% | 7% | 44% | 12% | 165 | 1.2 | 4.0 |
| `month_close`, 34 s | 5% | 37% | 4% | 7% | 47% | 7% | 201 | 7.0 | 3.8 |
| all lose power in `corrections` | 9% | 48% | 4% | 13% | 26% | 9% | 82 | 30 | 65 |

In `history` the nodes sent 700 MB a second for 28.5 MB of batches:

| Kind | MB a second | Messages a second |
|---|---|---|
| what relays pass on, of which 40 MB are the storm's | 237 | 207,000 |
| fragments of checkpoints | 152 | 5,900 |
| fragments of batches, and their acknowledgements | 141 | 46,000 |
| frames between cells | 100 | 159,000, and 128,000 in the storm alone |
| batches, from gateways to primaries | 28.5 | 415 |

- **Packets are the cost, and no function is.** The storm alone made 80,000 packets a second on 44 cores. The nodes' threads had a quarter of that, and the kernel with the network's tunnel most of the rest. Only the allocator had over 5% of those threads.
- **The fullest machines set the rate of bulk:** those of the cells that regroup all meters, and those with three keyed cells that were relays too. They were under 10% idle.
- **A checkpoint of 4 MB took 2.3 s, and one of 2.7 GB took 34.** With no fault, bills were latest in a checkpoint's first seconds, when both runners of a cell were 40 waves behind.
- **In the cut,** new runners started within a second, from a checkpoint that was 54 s old. The deduplicators had run no wave 4 s later, and one site's machines got five cells each.
- **In the edit,** the first checkpoint took 22 s. Then the leader sent the wave with the program, of 2.2 MB, to 75 disks by itself, and its core was full for 6 s.
- **After the power cut,** the checkpoint was only 14 s old. But the runners fetched 37 GB in 20 s for a state of 3.2 GB, and the alarms' small states waited in the same queues. A fetch asked twice as many nodes as it needed, and all nodes again if one was late.

### 1,000 nodes with the shared allowance: `0c789a51`
An incremental build with default settings, and one run of each storm on the same cluster. [Scale](../docs/scale.md#1000-nodes) has the waits. The limit is the traffic's own time, with 39 cores for 30 million a second. There was no election.

| Storm | Half, 90%, all finished | Computing | Messages | Disk | The hosts | Idle | The idle ones wait for | The last batches are last by |
|---|---|---|---|---|---|---|---|---|
| 30 million, 40 s, verified | 38, 38, 39 s | 7% | 35% | 4% | 4% | 51% | waves that are 84 ms apart: a receipt takes 307 ms | their retries in the first 8 s |
| 120 million, 20 s | 20, 20, 20 s | 8% | 50% | 6% | 3% | 33% | refused batches, in the first 10 s | the same |
| 30 million again, 20 s | 19, 20, 20 s | 6% | 34% | 3% | 3% | 54% | as the first | the first second, in which the writers are lent |

- **The 2 s are missed by a cold start.** The shards woke 1.5 s into the first storm, all at once. Then the backlog came at 45 million a second, dozens of nodes stood still for 200 to 540 ms with little of that on a processor, and 206,000 batches were refused. No receipt took over 0.8 s to the sink. With the shards awake, the same storm had no refusal.
- **A p99 of 200 ms needs shorter waves.** No second of a storm had a p50 under 345 ms.
- **The overload was served at twice the storm's rate,** and at about 115 million a second in its last 8 s. So it was less than four times what the cluster can serve. Nearly nothing came through in its first 2 s, and three live nodes were called down. The leader lent 37,560 writers in 9 s.

### After the changes: `3755bd94`
One run of a release build with symbols, with default settings and debug events, on other machines than the run before. So no change was measured by itself here. [Scale](../docs/scale.md#4-million-meters) has the waits in each fault. The limits are counted as in the first table.

**Every leader [panicked after the edit](bugs/every-leader-panicked-after-an-edit.md),** and the cluster stood for 7 minutes, through a power cut, until all nodes had the fix. The storm's sink had given up by then, so the benchmark failed the run, and `corrections` has no valid time. Every key was right, in 40.8 million comparisons.
The fixed build then had a second power cut and 74 wipes, beside a storm that was not checked. An audit priced half of the bills anew in 23 s, during which bills waited, and every key was right again.

| Phase | Took, s | Limit, s | Half, 90%, all finished | Computing | Messages | Disk | The host | Idle | Alarms' p50, p99, longest, ms | Bills' | The checkpoint's usual and greatest age, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| only the storm, 2 s | | | | | | | | | 51, 71, 84 | 126, 183, 200 | |
| `setup` | 19 | 0.3 | 17, 17, 19 | 8% | 29% | 3% | 5% | 55% | 67, 144, 199 | 133, 611, 763 | 4, 8 |
| `history`, with five faults | 479 | 15, or 101 through the one client | 444, 462, 475 | 6% | 33% | 4% | 6% | 50% | 101, 935, 4,061 | 134, 1,232, 14,311 | 7, 27 |
| its first 54 s, with none | | | | 7% | 32% | 3% | 6% | 53% | longest 325 | longest 1,185 | 7, 15 |
| `day` | 45 | 1.2, or 7 | 43, 44, 45 | 6% | 34% | 4% | 5% | 49% | 73, 205, 278 | 129, 746, 1,022 | 6, 13 |
| `singles` | 19 | 0.4, or 2 | 18, 18, 19 | 5% | 32% | 3% | 5% | 54% | 70, 131, 217 | 108, 308, 475 | 8, 11 |
| `month_close`, with two panics | 7.7 | 5 | 6, 8, 8 | 12% | 21% | 3% | 5% | 59% | 92, 631, 720 | 140, 3,002, 3,125 | 3, 9 |

No phase has a tail of note. The last machines had more work, or hosts that took up to half of their core. The leader was 27% idle in `history`. The idle ones wait for refused batches: even the fullest were about 30% idle before the faults, but for one whose host took 58%.
In `history` the nodes sent 419 GB and logged 207, against 463 and 141 for 0.6.0. `setup` and `singles` took 19 s each, against 11 and 13.

| Target | 0.6.0 | Now | What stands in the way |
|---|---|---|---|
| a checkpoint at most 10 s old | 301 s | **15 s**, and **27** with two sites lost | One takes 2 to 7 s, and the last one is as old as two of them together |
| bills within 2 s: no fault, one machine, one site | 7.5, 2.5, 3.9 s | 1.9, 1.2, 1.5 s | Met, with little to spare. The alarms missed it for one site: **2.0 s**, and **4.1 s** 8 s after its return. The storm's writers went over to the leader in that second, but the cause was not traced |
| bills and alarms within 2 s of two lost sites | 53 and 1.7 s | **14** and **2.6 s** | Loading states. The checkpoint was 5 s old, and the leader among the lost. A cell without a runner had run its first wave only after 7 s, and the rest was its replay. All lost twins were made anew meanwhile, and the fullest machines took in 15 to 20 MB a second |
| the same for 74 lost nodes | | **26** and **15 s**, when they come back empty at once | The same, beside the repair. Not traced further |
| a power cut: alarms, bills, a whole `can_lose` in 8, 8 and 60 s | 15 to 36, 15 to 39, 145 s | **11**, **21**, 29 s | A leader was elected after 6 s, most of which went to starting the nodes. Then all 3 GB of state are loaded twice. The load was of repeats, which leave less to replay |
| `can_lose` above 0 within 60 s of 74 wipes | over 4 minutes | **190 s** | The repair sent 1.5 GB a second, and logged 0.6 to 0.9 of the 260 GB that the disks had held. The machines were 30% idle, and gave half of their time to messages. The audit ran beside it |
| no election without a fault | 1 | **2**, beside those for the panics | Leaders with a full core. The first stood still for 474 ms with 7 on its processor, while its host took 55%, just after an empty node had joined. The second was under 7% idle in the repair, and its host took a third |
| the edit in 10 s, with alarms within 2 s | 39 s | 7.7 s and 0.7 s | Met. Bills waited **3.2 s** for the wave that issues the invoices |
| history at 27 million a second | 17, and 10 with faults | **15**, and 11 with faults | Admission, since the machines are half idle. Most likely it follows the checkpoints, which wrote 89 MB a second: twice the batches' bytes. The rate before the faults is counted from the gateways' receipts |
| the alarms' p99 meanwhile within 150 ms | 382 ms, and 628 with faults | 129 ms in a typical second, **205** in `day`, and **935** with faults | Not traced without faults. With them, two of the four leaders were outside the writers' site |
