# The national load at size

## The questions
Pages and stripes had run with 8,000 meters for 430 days, on five processes that share one large machine.

1. **What breaks when a node has one core, 4 GiB and a disk of its own, with far links to the others?** One machine cannot say: its nodes share 32 cores, 125 GB of page cache and one disk.
   The smallest cluster with each machine's full share and all five sites is the slice: 400,000 meters on 15 machines, and one more for the benchmark. A short history comes first, and then all 430 days with faults.
2. **On 150 small machines, what does a change of the leader cost, and is the backlog on cold links the largest step after the silence,** as the simulator says? [That entry](a-change-of-the-leader.md#on-real-machines) has the answer.
3. **Do small machines hold their full share through faults?** They load only 1.7 million readings a second, so 430 days would take them nearly three hours. So 15 larger machines load it, the small ones join, and the larger are drained.

Every figure is from one run. The machines are virtual, differ in speed by up to a factor of two, and spend a quarter to a half of their core on the network's tunnel.

## What ran
| run | faults | outcome |
|---|---|---|
| **Deep:** 1.65 billion readings on five processes that share four busy cores, with a tenth of the storm and `history_s=10` | In the history: a node killed, one wiped, the leader killed, one drained | Every key was right. 3.6 million readings a second. Alarms in the history: p99 212 ms, longest 962 |
| **12 days** on the small machines, with four shards and the storm | Two nodes killed, all lost power in the history, and seven were wiped at once | Every key was right, in an audit afterwards. The load's own check was spoilt, as we began an audit during it. **Alarms fell up to 512 s behind:** the storm's writers hold only 250 ms of traffic, and its wait was longer than that from the start |
| **The slice, loaded** on 15 machines with 64 cores in one site, with the storm and `history_s=60` | none, but [the edit](#an-edit-cost-nine-elections) | Every key was right. 16.5 billion readings took 818 s. Alarms in the history: p99 135 ms, longest 362 |
| **The slice, on the small machines.** They joined, and the 15 others were drained | A machine lost in the drain, both runners of a cell killed, all restarted twice, one replaced, and twice seven wiped at once, the second time as soon as `can_lose` was 7 | No stripe was lost. An audit priced 8.3 billion readings anew, and every key was right |

The slice's folders were in an early form of format 4, so it ran on `272f6f3d`. The load had only the first two changes of the table below, and the faults had all changes but the last of that table. It had none of the later gains in keys and edits.

| on the slice, unless said | target | measured | |
|---|---|---|---|
| a node's memory at the deep size | 400 MB | **480 to 880 MB** | It rose with the days, and four nodes had it all for part of the time. On the slice a node has 510 to 620 MB after a start, and up to 1.1 GB in the storm |
| all disks, for a reading | 8 B | **10.2 B** | 6.5 in stripes, and 3.7 in the runners' copies. Live pages have 1.7 B a reading, but stripes 2.6. Without that dead third it would be 8.0 |
| disk writes for a reading | 20 B | **36 B** | By the devices, during the load: 17 to the log, 7 to stripes, and 12 to the runners' copies and the file system |
| both runners of a cell are lost | 2 s | 1.45 s | A read of the sum of all meters, beside the storm, whose longest wait was 1.53 s. With seven nodes wiped it was 7.9 and 5.6 s |
| all nodes restart | 10 s | 7.4 s | Without load. **Under load, a power cut cost 61 s** in the run of 12 days, before two of the changes below |
| written for one lost machine | twice its share | under half of it | 0.7 GB of its 7.1 GB of fragments, as the rest was within the slack, and 3.8 GB of pages. That leaves out what the other nodes wrote: 0.3 GB each to the log, and pages while they stood in |
| a machine is replaced | 4 minutes | 61 s | Its pages follow at 9 MB a second, which takes seven minutes. Seven at once took 4 min 11 s and 4 min 9 s. **With the default history, seven took 9 min 10 s** for 2.4 GB each |

**What limits each miss.**
- **Dead bytes in stripes.** Likely, loaders of unlike pace make pages that are sealed and then merged. A stripe is packed anew only when half of it is dead. That share could be raised once a stripe is at rest.
- **Writes.** In a load, every key changes between two checkpoints, so each writes all of 280 to 550 MB, coded 3.75 times. Most of the log's bytes are those. The batches, the stripes and the runners' copies alone would come to about 15 B.
- **The history's refill.** Stripes are repaired by all members, at 240 MB a second. History passes through the leader, at 7 MB a second for each of the seven, and a node is no replica without it. It should go round the members too.
- **The rate.** A reading costs a small machine about 5 µs. A third of that is the network, and a third the cells.
- **Memory** was not profiled. Repricing all 430 days takes a node to 2.8 GB.

## What broke
### The cluster moved itself to death
The first load of the slice lasted a minute. Five minutes later one node was dead for lack of memory, and outputs had been 30 s late.

1. On a busy core, timers run 25 ms late now and then, and the leader finds half of its links flaky. So up to half of the nodes were *slow*, others every few seconds.
2. A slow node lost all its cells at once. 95 cells had 18,000 starts, and two nodes ended up with all of them.
3. Each new runner asked half of the nodes for 4 MB at a time. The answers came late, so it asked everyone. Each node sent 15 to 21 GB in six minutes, and had up to 1.1 GB queued.
4. That made more nodes slow. And a busy node kept its freed memory for an hour, so it seemed short of memory for good.

| change | what it gained |
|---|---|
| Moves of large cells for speed are paid from a budget (`moving.rs`). A node asks for 8 MiB of states at a time. Freed memory goes back in 10 s. Large checkpoints rest for three times as long as they take | These went in together. The load ran on: 360 starts in 100 s, with the first 190, and 450 to 790 MB a node. A read of the sum of all meters took 0.15 to 0.3 s |
| No cell leaves in a long wave | With five shards, the one wave of 430 days' prices never ended: each cell started 100 times in 80 s. Not run again |
| Three slow nodes beside a busy leader are put down to the load, unless their symptoms are stark. Long waves of standard kinds no longer stop the balancing | Before it, 7 of 15 nodes could have no state, and a power cut under load cost 61 s, with 3,900 starts |
| A node answers no fetch while 4 MiB have waited a second for that peer | Even with all of the above, a node without cells once got 170 MB a second of old answers. Not run on the slice |

The options that lost, on paper: a limit on the moves under way would only have slowed the churn, and each move of a full cell costs 480 MB of pages. A higher threshold for *slow* would have left small cells on nodes that really crawl.

### An edit cost nine elections
With 430 days, a node has 160,000 pages. For each new runner, its own thread listed all chunks of all its earlier runners. So the month's edit silenced nodes for 1 to 5 s. They were called down, their cells went to the rest, and those fell silent too.
It took 105 s to settle, alarms were up to 129 s late, and most runners ended up without their pages. Now only hot chunks are listed, once (`dataflow/spare.rs`). The edit was not run again at that size.

The small machines first joined without this and the rule on load, and the cluster spent over ten minutes in elections and moves. Restarted with both, it finished the drain in under six.

### Smaller ones
- **A power cut empties the newest pages' files,** since none is synced. About 400 on each node were found and fetched one by one, with a warning for each. A fetched stripe now mends all of its pages.
- **Repricing 430 days took 216 s on 64 cores,** with most of the time in the kernel. A key's days take about 25 MB of pages in each of eight cells, and the cache has 32. So each key read them all again. A job now keeps what it has had to read twice. The same work then took 209 s on the 15 small cores: 250 ns a reading, against 1,019.
- **`page_lost` on a saturated disk** did not recur. By the code, a runner that lags gave up on its slow disk, and then asked the cluster for a page that no checkpoint had any more. It now goes back to the disk.

### Wrong guesses
- **Shards would lift the rate, since the leader's core was full.** They gave 2.4 million readings a second without the storm, against 1.7 with it. All cores were then 80% busy.
- **The storm takes the time.** At a tenth of its rate the load was no faster. Waves cost as much however little they carry.
- **The allocator is most of the memory.** With a purge every 10 s, the deep size still took up to 880 MB.
