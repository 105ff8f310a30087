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
- `is_slow_by_load` stays, for a few busy nodes below the median's notice. On 150 machines the leader called two nodes a second slow while it allowed nothing for load.

## On 150 machines
[The first trial](where-the-time-goes.md) had 4 wrong verdicts in 19 minutes, and 74 turns of over 200 ms in its first 8.

- **A lower priority for the node's other threads was not built.** In the seconds of those stalls the host took 37% of the core, the kernel and the network's tunnel 35%, and the node's thread 10%. Its other threads had 10%, so little is to be won from them. Fewer packets are the way.
- **All four nodes had sent the leader a packet 79 to 317 ms before their verdicts,** and answered within 133 ms after. Each was a primary, or had a twin that trailed, so it got no grace. Such a silence now counts from the last packet, for at most another 550 ms, since a deaf node sends packets too.
- **The leader was 85 to 95% busy in each checkpoint.** Every member told it of every new stripe directly, and got an answer. Those messages now go through the tree, as reports do.
- **A client's throttle grew by an eighth in each round trip.** From its floor, the storm's writers would need 51 round trips for their whole window, which is 20 s on far links. It now doubles once no refusal has come for a second, and needs 12.

## 1,000 nodes on 40 machines
**The question:** do the rules end 0.5.0's collapse at 30 million updates a second, and what holds the waits up then? One machine has a tenth of the cores that this load needs.

One run of `c703c80d`, with the storm for 60 s. Every frame was right. **There was no election, and no collapse.** But the p50 was 5.5 s, for two reasons.

- **The first 12 s served under a quarter of the storm.** In each of the first two checkpoints, the kernel took most of every machine, and over a hundred nodes stalled, mostly while writing to sockets. Afterwards each node had about 900 sockets.
  The backlog then drained at up to 63 million a second, with stalls at later checkpoints, and the last seconds had a p50 of 270 ms.
- **One machine never recovered.** Its host took three of its eight cores. Its 25 nodes got all 58 verdicts, and half a minute after the storm they still dialled 5,800 times a second, which kept its tunnel full. The part of the storm that it sent waited until we stopped them.

| Change | Why |
|---|---|
| Past 200 nodes, a state's fragments go through one relay in each group | Some 700 writers each sent a fragment straight to every member. Each writer takes other relays, so none carries more than its share |
| A node has at most 32 unanswered dials that follow a stuck or failed connection | Each probe of a stalled path dialled again. A budget in time would also slow the end of a cut, while answers free these places at once. A longer back-off for each peer would slow small clusters |

On 60 simulated nodes with large states, the relays took the dials from 1,544 to 721. On 40 machines **they did not end the slow start.** That run had other, worse hosts, which took 2 to 5 of the 8 cores on six machines, so it cannot say what the two changes gain in time.

| One run each, 30 million updates a second for 60 s | `c703c80d` | with both changes |
|---|---|---|
| elections, wrong frames | 0, 0 | 0, 0 |
| p50 | 5.5 s | 9.7 s |
| sockets on a machine | 22,000 | 14,000 |
| machines that never recovered, and the dials a second on one of them | 1, with 5,800 | 2, with 1,300 |
| verdicts, all but one on those machines | 58 | 149 |

The target of p99 500 ms is missed by far. What stands in the way:

- **Searches for detours rebuild the mesh.** The second run took 145,000 detours, and each search dials members at random. A sick machine still got 18,000 small packets a second from 190 peers for each node, long after the storm. A detour cannot help where the peer itself is slow.
  Next, ask only peers that have a session, and seek no way to a node that the view calls down.
- **Sick nodes come back too easily.** 99 of the 149 answered again and could get cells. While both sick machines fell silent, no output came for 5 s.
- **Even sound machines spend as much time in the kernel as in the nodes,** and each node syncs about 30 times a second for 32 shards.

These runs have no express lane yet.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

Lateness never causes work. When the median node's answers come late, the cause is *load*, and the leader allows four times that lateness for it, up to 2 s. Silence is not load, so lost sites are judged as quickly as ever.
The allowance halves in about 2 s. Above 32 nodes, heartbeats pass it on to all.

- Every time-out that sets off work grows by the allowance: verdicts, changes of the tree and of the code, detours, elections, and whatever is sent or asked again. Time-outs that refuse writes do not.
- Waves get longer, by a quarter of the allowance beyond 200 ms.
- No cell moves for speed alone.
- Above 32 nodes, a leader whose majority is suspect waits 2 s for it, if the latest answers that it did get were late.

Each node pays for repair from one budget of bytes (`context/repair.rs`). It grows while it is used up and the node is on time, and falls to 1 MB/s under load.
What is sent again, and the states that new runners fetch, cannot wait and are paid on credit. Covered history and stripes, and moves for speed, wait for it.

## 1,000 nodes with the express lane
**The questions:** with the lane, what holds the waits up at 10 and 30 million updates a second? What does the loss of the leader's machine cost, and does the cluster recover from four times what it serves?

Each row is one run of 25 to 60 s, not verified. On every set of machines, about a fifth of the hosts took 35 to 80% of their cores.

| Build and settings | Offered, million a second | Served | Elections | Dials a second |
|---|---|---|---|---|
| `618d3f5f` | 10 | no output for 48 s | 3 | 5,000 to 15,000 |
| the same, with waves of 100 ms | 10 | no output for 10 s, then 2 to 3 | 1 | 500 to 13,000 |
| also hashed to 32 shards | 30 | under 5 for 25 s, then up to 29 | 0 | 35,000 |
| `e6f5a9ca`: writers are counted, the mesh stays sparse, waves of 84 ms | 10 | 5 to 7, with p50 13 s | 0 | 1,000 |
| the same, with 16 times the `queue_bytes` | 10 | the same | 0 | 2,000 |
| `68c4fd92`: the client's throttle cuts by the refusal | 10 | all, with p50 2.4 s. That was 0.55 s once the first seconds' backlog was gone | 0, then 1 after its end | 2,000 |
| a second storm on that cluster | 30 | 32, and then it collapsed | 5 | 1,000 |
| `68c4fd92`, fresh, and the leader's machine is cut off | 30 | 5, 12, 9, 13, 20, 30 and 37, in steps of 5 s | 1 | 1,000 |

- **Both collapses were a change of program that the cluster began by itself.** 9,372 writers with 64 receipts each counted as very many, by their bytes, so the leader set out to hash them. The first time they were lent, and the second time they had come back after a storm.
  We had expected the leader's lane to be the limit, and only a profile showed the unpacking.
- **Any change of program is dangerous at this size.** The leader cut its block for 1,000 members on its own thread, for 1.8 s, and was deposed. Each successor began again. Every node worked out the demands of the unchanged graph anew, which took all cores for 8 s.
- **Detours and dials fed each other,** also on sound machines. A thread for each name's look-up took 6% of a machine, and the leader passed on other nodes' packets. Reactors took 5%.
- **One throttle for all of a client's writers let one primary hold everyone back.** It halved at any refusal, so a primary on a busy host kept all 39 generators at a fifth of their window. Our guess had been the primaries' room, and a larger one changed nothing.
- **The leader's loss took 2.4 s to the first outputs,** and 3.9 s to the backlog's. The bid came after 577 ms, and the election ended after 1,087.
- **`--timeline` had asked every node for its status each second,** which at this size is some 200 MB a second into the sink's machine. It no longer does. Earlier runs that used it measured that too.
