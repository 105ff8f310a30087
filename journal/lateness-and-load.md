# Lateness never causes work

## The problem

On 0.5.0, 150 small machines called a node down 76 times in 150 s with no fault, and 1,000 nodes never recovered from an overload. The cluster answered lateness with work.

Both show on one machine. Each figure below is one run, on a machine that others were using, so only large differences mean anything.

**Real processes.** 40 nodes of the optimised 0.5.0 each saw one core and shared four, with delays of 1 to 25 ms, and loaded 400,000 meters. In 80 s and with no fault:

| Verdicts | Followers that gave up the leader | Runners started (253 are needed) | Feeds asked again | Blobs sent again | Detours |
|---|---|---|---|---|---|
| 11 | 89 | 3,500 | 173,000 | 2,013 | 557 |

The surprise was the runners. A cell under 1 MB moved "for nothing", so nodes that seemed slow in turn moved 40 cells a second. Each move is a view to all, and new streams for all of the cell's neighbours.

**The simulator.** 200 nodes on one or two shared cores fail as 1,000 on ten do, in a tenth of the time. With the new `stall_ms`, 60 hosts that each stall for 0.7 to 1 s once in 40 s gave 22 verdicts in 15 s.

## Why healthy nodes fall silent

The node now logs `node_stalled` for a turn of over 200 ms. In the longest 24 of 213 such turns, of 435 to 911 ms, the thread had been on a processor for 0 to 48 ms. So no step of the core is long.
My guess was a lock, held by a thread of low priority. That was wrong. In 39,000 samples of 0.5.0 the node's thread was runnable in 87%, waiting in `epoll` in 14%, and blocked once.
It waits for a processor, behind other nodes and behind its own reactors, disk threads and client threads. A node cannot end that on a host that is short of cores, so a silence has to be cheap.

## Options

| Option | Outcome |
|---|---|
| Count a late *or silent* eighth of the members as load, as the prototype did | Not built. A lost root silences a fifth of 150 nodes, and a kept tree would then call all of them down. A slow minority could also slow everyone's failover |
| Take load from the time to save a wave, which every heartbeat has | Not built. Slow disks raise it too, and are no reason to wait longer for a dead node |
| **Take load from answers that did come: the median node's lateness** | Chosen. Silence never counts, so two lost sites are judged in the same second as before, with the same 24 verdicts |
| Stretch every time-out by it | Not built. Those that refuse writes must stay short. A time-out now says whether it allows for load |
| Lengthen waves by a separate controller, as the prototype did | Not needed. A gap in proportion to the allowance settles by itself |

The allowance reaches followers in the heartbeat's `next_us`, so no message changes.

## What each step gained

| 200 simulated nodes | 0.5.0 | Time-outs and waves follow the load | Also feeds and gateways, and an ebb of 2 s in place of 1 |
|---|---|---|---|
| one core, no shards | fails at 11 s, sends 5 blocks a second again | passes, but calls 55 nodes slow when the allowance ebbs | passes, and calls none slow after the onset |
| two cores, 8 shards | fails at 6 s | passes, with 135 feeds and 122 questions asked again | passes, with 6 and 0 |
| one core, 8 shards | fails at 7 s. With the rules off and played on, it calls 100 nodes down and loses its leader | fails: a writer waits 5 s | the same, with no verdict and no election |

- **The grace for a silence that holds nothing up** took the 22 verdicts on stalling hosts to 0, and the runners started after the first second from 75 to 48. A leader's own stall still costs an election.
- **A slow majority.** 59 of 60 nodes became 80 times slower at once. With the rules off the leader called 30 down and resigned. Now it calls 1 down and stays. At 150 times no late answer arrives within 550 ms, which looks like a deaf leader, and it still resigns.
- **1,000 nodes on ten cores** broke no promise in 16 s with 0, 4 or 32 shards, from the first column of changes on. 0.5.0 fails at 8.6 s with 32.

Real processes, as above but unoptimised and with 150,000 meters, for 60 s:

| | Runners started | Feeds asked again | Blobs sent again | Blocks sent again | Detours | `setup` took |
|---|---|---|---|---|---|---|
| rules off | 611 | 13,366 | 574 | 17 | 75 | 21 s |
| rules on, with the ebb of 1 s | 349 | 1,817 | 30 | 0 | 7 | 29 s |

The second run shared its cores with a build and a sweep, and stalled five times as often. So whether the rules cost throughput is not known.

## What stays

- The median of the nodes' timers still lengthens a silence. It warns before any answer is late.
- `are_loading` stays. Nodes that unpack a program send no late answers either.
- `is_slow_by_load` stays, for a few busy nodes below the median's notice.
