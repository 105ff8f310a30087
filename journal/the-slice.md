# The national load at size

## The questions
Pages and stripes had run with 8,000 meters for 430 days, on five processes that share one large machine.

1. **What breaks when a node has one core, 4 GiB and a disk of its own, with far links to the others?** One machine cannot say: its nodes share 32 cores, 125 GB of page cache and one disk.
   The smallest cluster with each machine's full share and all five sites is the slice: 400,000 meters on 15 machines, and one more for the benchmark. A short history comes first, and then all 430 days with faults.
2. **On 150 small machines, what does a change of the leader cost, and is the backlog on cold links the largest step after the silence,** as [the simulator says](a-change-of-the-leader.md)?
3. **Do small machines hold their full share through faults?** They load only 1.7 million readings a second, so 430 days would take them nearly three hours. So 15 larger machines load it, the small ones join, and the larger are drained.

Every figure is from one run. The machines are virtual, differ in speed by up to a factor of two, and spend a quarter to a half of their core on the network's tunnel.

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
It took 105 s to settle, alarms were up to 129 s late, and most runners ended up without their pages. Now only hot chunks are listed, once (`dataflow/spare.rs`).

### Smaller ones
- **A power cut empties the newest pages' files,** since none is synced. About 400 on each node were found and fetched one by one, with a warning for each. A fetched stripe now mends all of its pages.
- **Repricing 430 days took 216 s on 64 cores,** with most of the time in the kernel. A key's days take about 25 MB of pages in each of eight cells, and the cache has 32. So each key read them all again. A job now keeps what it has had to read twice.
- **`page_lost` on a saturated disk** did not recur. By the code, a runner that lags gave up on its slow disk, and then asked the cluster for a page that no checkpoint had any more. It now goes back to the disk.

### Wrong guesses
- **Shards would lift the rate, since the leader's core was full.** They gave 2.4 million readings a second without the storm, against 1.7 with it. All cores were then 80% busy.
- **The storm takes the time.** At a tenth of its rate the load was no faster. Waves cost as much however little they carry.
- **The allocator is most of the memory.** With a purge every 10 s, the deep size still took 580 to 880 MB.
