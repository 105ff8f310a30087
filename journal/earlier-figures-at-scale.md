# Earlier figures from separate machines

[Scale](../docs/scale.md) has the present ones, and [where the time goes](where-the-time-goes.md) those of earlier builds of 0.6.0.
Latency runs from a batch's due time until a sink holds its wave. Every frame and final value was verified, and settings are the defaults, unless the text says otherwise.

## 150 small machines

Each machine is virtual, with one core and 4 GiB, and runs one node. There are 30 in each of five sites, and `--zone` is the site. An 8-core machine in
site a runs `bench --attach` with Halvard's storm, 300,000 updates a second. Reactors were on 144 nodes. The network makes these round trips, in ms:

| | b | c | d | e |
|---|---|---|---|---|
| a | 10 | 30 | 60 | 100 |
| b | | 20 | 50 | 90 |
| c | | | 40 | 70 |
| d | | | | 30 |

Such machines differ from one set to the next, so the last release ran on the same set. Each figure is of one run, and some runs had 149 nodes. A missed target is bold.

| Case | Target | `c4ce0efb` | `9cf80ea` |
|---|---|---|---|
| the storm for 60 s | p99 100 ms | p50 83 ms, **p99 137**, longest 179 | 82, 170, 250 |
| the same with dated readings, not checked | p99 100 ms | p50 141 ms, **p99 380**, longest 451, on 21.5 cores | 127, 343, 485, on 12.7 |
| the leader's machine is destroyed | longest wait 750 ms, no refusal | **860 ms**; none refused, 2,228 sent again | 945 ms; none, 7,656 |
| the leader gets SIGTERM | 250 ms | **575 ms** | 721 ms |
| the leader's site is cut off for 8 s | 1 s | **1.61 s** | 1.40 s |

These are from another set, on which 0.1.0 ran too. Each row is one run of commit `a83d7f6`, unless it names another.

| Case | Target | Measured |
|---|---|---|
| the storm for 5 minutes | p99 200 ms, longest 600 ms, no election | p50 74 ms, p99 122 ms, longest 159 ms; the leader stayed |
| the storm for 1 minute on 0.1.0 | | p50 316 ms, p99 912 ms, longest 1,203 ms; the leader changed |
| the storm for 1 minute without the sites' delays (`3eaa962` or earlier) | p99 100 ms | 89 ms |
| the busiest machine, measured from outside | half of its core | **63%**, on a node with 288 reactors; the leader used **51%** |
| the busiest node's sending, in the simulator (`6d42f2b`) | 30 bytes an update, 40 packets a wave | 24 and 33 |
| the leader's machine is destroyed | longest wait 1.2 s | **1.59 s** |
| the busiest other machine is destroyed | 600 ms | under 220 ms |
| the leader's site is cut off (`3eaa962` or earlier) | 2 s | 1.37 s, one election |
| all lose power, and 149 return (`3eaa962`) | serving 10 s after the last has started | 2.3 s, and nothing was lost. That now takes a [vouch](../docs/operations.md#when-most-machines-have-restarted), or a lower `old_images_max` |
| 3.76 million updates a second are offered for a minute, and writers drop what they have no room for | 2 s from a receipt to the sink | 3.61 million served, some 429s, 81 ms at most; the leader stayed |
| Halvard's day for 90 s, as JSON over HTTP to 59 of the machines, checked from outside. Meanwhile the leader loses power, a node pauses, a site is cut off and 15 disks are wiped | no wrong value, 99% of the rate | none wrong, 99.9%, p99 847 ms |
| an hour of Halvard's day, in which 15 machines are replaced, three of them leaders, and four more are lost (`bfd241f`, another set) | nothing later than 2 s; level memory and disk | p99 494 ms, **longest 4.2 s**, and 1.0 s from a receipt to the sink. One election had no known cause. **Disks were still filling** with history |

The node's own process takes a sixth of the leader's core or less. The rest goes to the kernel, the network's tunnel and the host.
Spread clients that write JSON over many small machines: with only five taking Halvard's day, p99 was 6.3 s.

`sim --scenario scenarios/halvard/small-machines.toml` plays the same cluster in the simulator. [The journal](trees.md) has what each step gained.

## Larger machines, measured on 0.1.0

The transport and the relays have changed since. It ran on 8-core virtual machines (AMD EPYC, 32 GiB), with default settings, one zone a machine and no TLS. Their network goes through a tunnel
in user space, which takes some of those cores. Such machines differ in speed, by up to a factor of two.

Figures on slower machines are from `f4f8729`, which changed how full links are handled, and the others from just before.
Each is one run on a new cluster.
The commands are [`up --host`](../docs/deploying.md#many-nodes-on-each-machine) and `bench --spread`, on the files of `generate halvard --scale N`. The sink has a machine
without nodes. Above Halvard's own size, each machine runs a [generator](../docs/benchmarks.md#generators-on-many-machines) that writes to the next machine's nodes.

### Halvard's day on 150 nodes

Ten machines, with links of 1 to 50 ms (`--link-delay-ms 1..50`), for 118 s with two storms of 30 s. Every 10 s a node is killed and starts again
5 s later, every third with an empty disk. The target is p99 ≤ 350 ms, and nothing later than 2 s.

| Also killed, in a storm | p99 | Longest |
|---|---|---|
| the node with the most reactors | 221 ms | 238 ms |
| that node, and later the leader | 230 ms | 465 ms |

### 100 times Halvard on 1,000 nodes

Forty machines get 10 s of calm and then 45 s of storm. About 14 s into the storm, a machine with 25 nodes is destroyed.
The target, at 30 million updates a second, is p99 ≤ 500 ms and nothing later than 2 s.

| Storm | The machine held | p99 | Longest | Longest from receipt to sink | Nodes' cores |
|---|---|---|---|---|---|
| 30 M/s | no keeper | 219 ms | 1.10 s | 219 ms | 39 |
| 30 M/s, on slower machines | some other 25 nodes | 228 ms | 1.67 s | 219 ms | 58 |
| 30 M/s | the leader | **1.65 s** | **2.71 s** | 660 ms | 45 |
| 120 M/s | no keeper | 367 ms | 1.98 s | 300 ms | 70 |

**Losing the leader's machine misses the target.** The election takes about 1.1 s, and writers are refused and retry until the backlog is through.

In eight starts, all 1,000 nodes were ready after 16 to 28 s, against a target of 60. Most of that is the founder reading 620 MB of JSON.

On one 32-core machine, 1,000 node processes ran Halvard's calm load at p99 118, 440 and 148 ms, verified, on 12 to 20 cores
(`benchmarks/run.py storm,nodes=1000,rate=60000,hot=2,seconds=20`). [Halvard times 10 on 30 nodes](the-checker-at-ten-times.md) is limited by the outside checker.

### The highest rate

With 25 nodes on each machine, a cluster gets 5 s of calm and then 20 s of the rate.

![Left: the highest rate that held, against the number of nodes. Right: p99 against the offered rate, one point for each run](scaling.png)

| Nodes | Machines | Graph | Shards | Highest rate with p99 ≤ 500 ms | Next rate tried | For each node |
|---|---|---|---|---|---|---|
| 100 | 4 | 10× | 3 | 20 M/s, 243 ms | 21 M/s, 5.6 s at best | 200,000/s |
| 300 | 12 | 30× | 9 | 72 M/s, 373 ms | 78 M/s, 1.2 s | 240,000/s |
| 1,000 | 40 | 100× | 32 | 240 M/s, 464 ms | 260 M/s, 915 ms | 240,000/s |

The rate for each node at 1,000 nodes is 120% of that at 100; the aim is 70%. These are the best runs, and they do not always repeat. At 100 nodes,
two of four sets of machines held 20 M/s, and the slowest set failed at 8 and 10 M/s, though it held 13 in another run. At 300 nodes a second set failed at 72.
On 40 slower machines the three sizes held 12, 39 and 100 M/s, which is 83%.
[The journal](rate-for-each-node.md#the-final-runs) lists every run.

At those rates the median machine kept 4 to 6 of its 8 cores busy, and the busiest sent 250 to 315 MB/s. At 1,000 nodes, the slowest batch of each run
that held took 1.1 to 1.6 s, without any fault.

### Past the limit

A cluster that is offered too much refuses writes, falls behind, and catches up. It serves less than its highest rate meanwhile: 100 nodes that held about 12 M/s
and were offered 28 served 6 to 11, in four runs. Acknowledged updates reached the sink within 1.6 s. In the simulator, an overloaded cluster with shards on links of
100 Mbit/s goes on while it loses 15 of its 40 nodes.


## 400,000 meters for 430 days

This is the national load at the size `slice`: 16.5 billion readings on 15 small machines, so each holds its share of the full 430 days. It ran on an early build of 0.4.0, with `history_s=60`, and larger machines loaded it.
After all the faults, half of the bills were priced anew from their readings, and every key was right. [The slice](the-slice.md) has more.

| Case | Target | Measured |
|---|---|---|
| a node's memory | | 0.5 to 1.1 GB, and 2.8 GB while all days are priced anew |
| both runners of a cell are killed in the storm, whose outputs were not checked | longest wait 2 s | 1.5 s |
| all nodes restart, without load | serving after 10 s | 7.4 s |
| one machine is replaced | `can_lose` is back in 4 minutes | 61 s |
| seven disks are wiped at once, twice | | longest wait 7.9 s; `can_lose` was back after 4.2 minutes |

## 1,000 nodes on one machine

Nearly idle, such a cluster recovers from an outage. 1,000 processes ran on one quiet 32-core AMD EPYC machine, and their network was cut for 3 s, in three alternating runs of each program:

| Program | Longest time without a write afterwards | Most sockets |
|---|---|---|
| 0.4.0 | 16, 13 and 3 s | 1.4 million |
| `b3ec1c52`, shortly before 0.5.0 | 2 s in all three | 37,000 |

The writers pause for 2 s, so that is the floor.

On that kind of machine, 1,000 processes also carried 20 s of a small storm, at 0.3 million updates a second, with right outputs. In three runs the p99 was 284 to 414 ms on `cf878a51`, shortly before 0.5.0, and 292 to 437 ms on 0.4.0.

## 4 million meters on 0.6.0

Another such set of machines ran [the national load](../docs/benchmarks.md#the-national-load) with 32 days of history, which is 12.3 billion readings, beside the storm. **The target of 430 days has not run.**

```sh
wavefront generate national land --meters 4000000 --days 32
wavefront bench --attach HOST:7400 --national land/national.json --traffic land/storm.json --loaders 8 --window 32 --writers 400
```

| Step | Target | Measured |
|---|---|---|
| the history, before the first fault | 25 million readings a second | **17 million** |
| all of it, with the faults below | | 19 minutes, or 10.6 million a second |
| a day's readings | 10 minutes | 31 s |
| an edit closes 4 million invoices | 10 s | **31 s**, and a light writer's alarms waited up to **4.4 s** |
| 7.7 million corrections | 30 s | **33 s** |
| 31 days' new prices for 2 million meters | | 17 s |
| 500,000 meters change supplier, back-dated | | 29 s |
| reading out 4 million invoices | 30 s | 16 s |

In the history's first 150 s, a typical second had an alarms' p99 of **224 ms**, against the target of 150. No alarm waited over 0.5 s, and no bill over 2 s.

Then nine machines were replaced, about one a minute and four of them at new addresses. The other faults followed 30 to 40 s apart, so each of the last three met a cluster that had not yet recovered.

| Fault while the history loads | Target | The alarms' longest wait | Bills, from their wave to a sink |
|---|---|---|---|
| the leader's machine is destroyed | 0.6 s | **2.0 s** | **2.2 s** |
| the next seven replacements | 2 s | **3.6 s** | **5.1 s** |
| the last one, beside a broken link | 2 s | **13 s** | **6.5 s** |
| one site is cut off for 8 s | 2 s | **4.9 s** | **4.9 s** |
| two sites are cut off | 2 s | **8.1 s** | **none from here on, for 170 s** |
| 74 nodes are cut off | 2 s | **20 s** | |
| the leader gets SIGTERM | 0.2 s | **11 s** | |
| after all of those, every node is killed and starts as after a reboot | 8 s, and 15 for bills | **over 60 s** | **60 s** |

A dead member left 43 to **135 s** after its drain, against the target of 60. Meanwhile `can_lose` was far lower for up to 40 s, and twice it was 0.

Every key was right at the end, and again after all days were priced anew. The storm's frames were right until the restart, after which the benchmark gave up its sink and failed. A sink that resumed from that wave needed 125 s.

**A power cut with no other fault** was [run apart](where-the-time-goes.md#a-power-cut), a minute into a history of 5 days. All nodes lost their unsynced writes, and were started again within 4 s. Alarms waited up to **15 s** against the target of 8, and bills **39 s** against 15. `can_lose` was 0 for a minute. Every key was right at the end.

## 1,000 nodes on 0.6.0

**This size misses the promise of 2 s.** Forty 8-core machines ran 25 nodes each, with [`up --host`](../docs/deploying.md#many-nodes-on-each-machine) and the graph of `generate halvard --scale 100`. Each machine also sent [a part of the storm](../docs/benchmarks.md#generators-on-many-machines), which began at its full rate.
Every frame of the first run was right, and the others were not checked. The only election was for the destroyed leader.

| Offered, updates a second | Target | Measured |
|---|---|---|
| 30 million for 2 minutes | p99 500 ms | All were served, on 115 cores: p50 0.85 s, p99 **4.8 s**, longest 11 s |
| the same for 1 minute, and the leader's machine is destroyed | longest wait 2 s | Outputs were back after 1.3 s. The p99 was 4.1 s, and the longest wait **15 s** |
| 120 million for 20 s, from writers that shed | refusals | 30 million were served |
| 10 million, from 14 s after that | normal waits | p50 0.52 s, p99 **4.0 s** |
| 10 million, and an edit retunes an alarm | | The edit took 38 s, and held the waves for 2 s |
