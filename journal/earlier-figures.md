# Figures of earlier releases

These were in the manual before 0.6.0. The machines were virtual, with 32 AMD EPYC cores and one disk. Unless a row says otherwise, the load is the storm on 5 nodes.
Three figures are three runs, and a missed target is bold.

## Measured on 0.4.0

These figures are from one large machine, and from builds shortly before 0.4.0.
Most targets are missed, and a figure that misses one is bold.

The machine is virtual, with 32 AMD EPYC cores and one disk. All nodes share them, and talk over loopback. Every write is synced, settings are the defaults, and builds have thin LTO.
Unless a row says otherwise, the load is Halvard's storm (300,000 updates a second) on 5 nodes, through gRPC. Latency runs from a batch's due time until a sink holds its wave.
Cores are those of all nodes together.

```sh
cargo build --release
benchmarks/run.py storm,seconds=60     # or another name from a "case" column
```

### Against 0.3.0

The two releases ran in turns, three times for 60 s. A range goes from the best run to the worst, and any other figure is the worst.

| What | Case | Target | p50, ms | on 0.3.0 | p99, ms | on 0.3.0 | Cores | on 0.3.0 |
|---|---|---|---|---|---|---|---|---|
| the storm | `storm` | p99 3.6 ms, on half the cores | 3.6 | 2.8 | **5.9 to 13.4** | 6.8 to 9.4 | **4.2** | 6.0 |
| with every update dated ¹ | `storm-dated` | twice the storm's p99 | 6.1 | 44 | **34 to 36** | 225 to 282 | 12.4 | 9.4 |
| 20 million updates a second ¹ | `rate-20m` | p99 20 ms, on 5 cores | 10.1 | 7.2 | **35 to 69** | 24 to 49 | **13.6** | 13.5 |
| Halvard times 10 on 30 nodes ¹ | `storm,scale=10,nodes=30` | p99 20 ms | 21 | 20 | **92 to 104** | 94 to 97 | 16.6 | 15.3 |
| 200,000 bills, 60,000 updates a second ² | `bills` | p99 10 ms | 2.3 | 2.9 | **12.5 to 14.4** | 118 to 170 | 3.0 | 3.4 |

| One retune among 800,000 signals (`retune`) ² | Target | 0.4.0 | 0.3.0 |
|---|---|---|---|
| the longest wait of a write | 100 ms | **254 to 273 ms** | 562 to 841 ms |
| until the edit is in force | 100 ms | **3.2 to 3.8 s** | 2.4 to 3.0 s |

¹ The third run of 0.3.0 is left out, because the host was very short of CPU in it.
² These two cases ran at the same time, on separate cores and the same disk, while the storm before them was checked.

Only the outputs of the storm and the bills were checked in these runs. Those of the cases marked ¹ were right in runs of 3 or 4 s.

So 0.4.0 has far shorter tails wherever the state is large, but it is slower than 0.3.0 in some ways:

- Dated updates of plain sources take a third more CPU. They fill the disks at **84 MB/s**, against 267 on 0.3.0 and a target of 20.
- At 20 million updates a second the waits are about 40% longer, and Halvard times 10 takes 8% more CPU.
- An edit of a large graph takes about 30% longer to come into force.
- Under overload it serves about a quarter less.

[Another entry](slower-than-the-release.md) has the profiles and what was tried.

### Overload

`overload` offers 120 million updates a second for 60 s, in batches of 50. Writers get 429s, and drop what they have no room for. This is one run, and its outputs were not checked.

| | Target | Measured |
|---|---|---|
| the longest from a receipt to the sink | 2 s | 133 ms |
| served | | 23.5 million updates a second |
| p99 and the longest wait, with refusals and retries | | 2.6 and 11.7 s |
| p99 of the plain storm, two seconds after the overload | | 12 ms |
| the largest node's memory, after 10 s and after 60 s | | 0.9 and 1.1 GB |

In runs of 14 s, 0.4.0 served 19 and 22 million updates a second, and 0.3.0 served 26.5.

### Ten minutes of dated updates

This is one run. Its check fell behind and was ended, so only the first three minutes have latencies, and only their outputs are known to be right.

| | Target | Minute 1 | 2 | 3 | 10 |
|---|---|---|---|---|---|
| p99, ms | level | **35** | **41** | **45** | |
| all nodes' memory, GB | | 3.6 | 4.2 | 4.6 | 5.7 |
| all data folders, GB | | 4.9 | 10 | 15 | 39 |

### Your own kinds

`own-kinds` runs the storm on 30 nodes with links of 1 to 50 ms. It ran three times for 60 s beside the same with standard kinds, on 16 cores each. Outputs were checked.

| | Your own kinds | Standard kinds | Target |
|---|---|---|---|
| p99, ms | **237 to 299** | 174 to 182 | 1.2 times |
| cores | 7.3 | 4.3 | |

### Keyed signals

This is [the national load](../docs/benchmarks.md#the-national-load), with every key checked. Five nodes and the benchmark had only ten cores of a busy Intel Xeon, and the builds had no LTO.
Each figure is from one run. The *wide* size has 4 million meters for 2 days, with the storm and `history_s=40`. The *deep* size has 40,000 for 430 days, with `history_s=10` and no storm.

| What | Size | Target | Measured |
|---|---|---|---|
| loading history | wide; deep | | 6 and 14 million readings a second |
| CPU for a reading in a series of 24 | wide | 77 ns | **982 ns** |
| for a single reading | wide | 367 ns | **9,650 ns** |
| for a reading that is priced anew | deep | 2.9 ns | **190 ns** |
| scattered corrections | wide | | 15,750 a second |
| the storm's p99 in the phases of the load | wide | 25 ms | **31 to 498 ms** |
| its longest wait | wide | 250 ms | **707 ms** |
| reading out 4 million statements | wide | 10 s | 4.7 s |
| a correction of any age, p99 from receipt to sink | deep | 100 ms | 43 ms |
| a mapping of any age | deep | 100 ms | **850 ms** |
| one meter's last 30 days, p99 | deep | 20 ms | 18 ms, or **40** on shared cores |
| all nodes' memory for a meter | wide | 2 KB | **4.8 KB,** and 6.6 at the peak |
| a node's peak memory | deep | 400 MB | **930 to 1,190 MB** |
| kept on all disks for a reading | deep | 8 bytes | **8.7** |
| written to them | deep | 20 bytes | 17.7, or **21.0** in a slower run |

[Another entry](the-wide-size.md) says why each target is missed.

### Interfaces

Each figure is from one run of [its script](../docs/benchmarks.md#interfaces), on 3 nodes. Totals were checked, but what goes to MQTT was only counted. The Kafka connector has not been measured on that release.

| Interface | Load | Target | Measured |
|---|---|---|---|
| HTTP and JSON, on 5 nodes (`http,seconds=10`) | 2 million updates a second | | p99 12 ms, on 11 cores |
| Python, one writer | one update, or one read | | 1.6 ms a call |
| | 1,000 updates a call | | 320,000 updates a second |
| | 100 series of 96 a call | | 1.4 million readings a second |
| `import` | 19 million readings as CSV, one to a row | 2 million a second, in 500 MB | 2.2 million, in 232 MB |
| | a day to a row | | 2.8 million, in 278 MB |
| | Parquet | | 2.3 million, in 273 MB |
| `series` | the same readings, to CSV or Parquet | | 6 million a second |
| from MQTT | one reading to a message, or 96 | | 116,000 or 445,000 readings a second |
| to MQTT | 200,000 statements | | 6 to 7 s |
| to PostgreSQL | 4 million statements, as a snapshot or a wave | 60 s | 50 or 38 s, in 1.6 GB |
| | and the connector is killed meanwhile | | 69 s |

## Measured on a83d7f6

Commit `a83d7f6` and 0.1.0 ran in turns on the same machine, which had no other work.
On the later `92c59a4`, the storm took 8 to 18% more processor time than on 0.2.0, and on 5 nodes the disks filled 40 to 47% faster. [The journal](the-cost-of-the-fixes.md) has those runs.

| What | Case | Target for p99 | p99, ms | on 0.1.0 | Cores | on 0.1.0 |
|---|---|---|---|---|---|---|
| 5 nodes | `storm,seconds=6` | 5 ms | **10.5, 8.2, 13.3** | 3.6, 3.4, 3.4 | 4.3 | 4.2 |
| with every update dated ¹ | `storm-dated,seconds=6` | none; twice the cores | 7.1, 9.1, 6.3 | | 5.4 | |
| 20 million updates a second, all served | `rate-20m,seconds=8` | 100 ms | 29, 39, 53 | 15, 13, 12 | 12.8 | 12.4 |
| 150 nodes | `storm-150,seconds=5` | 40 ms on 12 cores | 30, 19, 23 | 24, 24, 25 | 11.7 | 6.4 |
| 150 nodes, links of 1 to 50 ms ¹ | `storm-150-far,seconds=5` | 300 ms | 208, 184, 197 | 176, 187, 196 | 8.0 | 7.9 |
| 400 reactors in a row, 20,000 updates a second | `chain,seconds=3` | | 3.2, 2.9, 3.4 | 2.4, 2.6, 2.4 | 1.7 | 2.4 |
| 2,000 reactors wired at random, 50,000 a second | `mesh,seconds=3` | | 4.8, 3.8, 4.2 | 3.0, 2.9, 3.0 | 4.1 | 4.0 |
| windows | `windows,seconds=3` | | 9.5, 8.7, 13.8 | 3.4, 3.5, 3.6 | 3.4 | 3.5 |

¹ These rows, and the failures below, are from commit `560a197` or just after, which had no tables and took checkpoints through the leader.

Failures are measured on 9 nodes, as the longest wait from due time to the sink. The fault comes 2 s into the storm:

```sh
benchmarks/run.py 'storm,nodes=9,seconds=4,flags=--fault kill:leader@2'
```

| Failure | Fault | Target, ms | Measured | on 0.1.0 |
|---|---|---|---|---|
| a node with about 1,500 reactors is stopped | `stop:busiest` | 50 | 11, 16, 9 | 11, 8, 10 |
| the leader is killed | `kill:leader` | 250 | 45, 55, 53 | 41, 45, 38 |
| or stopped | `stop:leader` | 600 | 419, 420, 417 | 404, 424, 407 |

The storm on 5 nodes misses its target. Its longest wait is about 40 ms, against 7 on 0.1.0, and the cause has not been profiled. Other figures are worse too:

- **Small clusters make fewer waves,** because the pace now follows the measured cost of a packet. The median latency is 2.3 ms instead of 2.0 on 5 nodes.
  [A faster pace](pace-on-large-machines.md) costs a tenth more CPU than 0.1.0 took.
- **150 nodes without link delay** take 11.2 to 12.4 cores instead of 6.3 to 6.6.
- **Memory.** The largest node holds 110 to 113 MB after 6 s of the storm, instead of 83 to 87.

## Last measured on 0.1.0

**Nothing in this section has been measured on this version.** The rows are from 0.1.0 or from builds shortly before it, in runs of 5 to 10 s
unless they say otherwise. † marks a run in which the host was very short of CPU.

### Latency and throughput

| What | Case | Target | Measured | Cores |
|---|---|---|---|---|
| with TLS and tokens | `storm-tls` | within 20% of the storm's p99 | 3.9, 3.9, 3.8 ms | 4.6 |
| one source written 100,000 times a second as well | `hot-source` | twice the storm's p99 | 5.2, 5.1, 4.7 ms | 5.7 |
| 40 million updates a second, for 30 s, one run, not checked | `rate-40m` | | 18 ms | 16.2 |
| 60 million, for 30 s, not checked | `rate-60m` | p99 ≤ 100 ms | **51, 55, 55** million served; p99 **6.2, 4.7, 4.6 s** | 14.7 |
| 2 million a second over HTTP and JSON | `http,seconds=6` | p99 ≤ 100 ms | 5.3, 5.0, 9.5 ms | 12.1 |
| 200,000 single updates a second from 20,000 writers | `writers` | served | served; p99 6.5, 6.4, 7.3 ms | 6.5 |
| 1,000 subscribers | `subscribers` | | their p99 14, 32 †, 13 ms | 10.2 |
| the same, and one stops reading | `subscribers-stalled` | twice that | the others' p99 9.6, 29 †, 12 ms | 10.4 |
| costly reactors, from 2 to 16 nodes of one core, for 12 s | `costly-2`, `costly-16` | 6 times the work | 6.50, **5.94**, 6.28 times | |
| 150 idle nodes | `idle` | 1 core; 30 MB a node | median 16 MB, the largest 29, 28, 28 MB | 0.71 |

Sixty million updates a second write about 680 MB/s, which this disk sustains for about 15 s. A machine with a faster disk served the whole rate
for 30 s in all four runs. Their p99 was 15 ms, and **238**, 74 and **181** ms while the host was slow.

### Overload

`overload` offers 120 million updates a second for 60 s, twice what five nodes carry, and then the plain storm. Writers get 429s, and drop what they have no room for.
Outputs were not checked. The host was very short of CPU in the third run.

| | Target | Runs |
|---|---|---|
| served, in millions a second over the whole run | 48 | 54, 53, **47.5** |
| the longest from a receipt to the sink | 2 s | 39, 49, 75 ms |
| p99 from due time to the sink, refusals and retries included | | 1.7, 1.5, 1.3 s |
| the longest such wait | | 7.9, 8.1, 5.2 s |
| p99 between 1 and 2 s after it ends | normal | **34**, 4, **68** ms |
| the worst p99 of the three seconds after that | normal | **127**, **23**, 7 ms |
| the largest node's memory, after 10 s and after 60 s | level | **1.08 to 1.35, 1.12 to 1.35, 1.08 to 1.30 GB** |
| elections | none | none |

### Failures

The longest wait from due time to the sink, during the storm unless a row says otherwise.

| Failure | Case | Target | Measured, ms |
|---|---|---|---|
| of 9 nodes, one with about 1,500 reactors is killed | `kill-busiest` | 50 | 9, 7, 8 |
| of 150 nodes with slow links, the leader is stopped | `stop-leader,nodes=150,delay=1..50` | 1,500 | 812, 777, 796 |
| or killed | `kill-leader,nodes=150,delay=1..50` | 1,500 | 477, 436, 454 |
| or the busiest node is stopped | `stop-busiest,nodes=150,delay=1..50` | 1,500 | 210, 213, 207 |
| 74 of 150 nodes are killed at once, the keepers spared | `kill-minority` | 2,000 | 55, 64, 55 |
| at 60 million updates a second, a node is stopped; not checked | `rate-60m` with `--fault` | | 318, 356, 338 |
| or the leader is killed; not checked | | | 670, 764, 1,047 |
| the leader is killed while windows hold 600 MB | `large-state` | | 1,300 (one run, on a busy machine) |

When all of 150 idle nodes with slow links restart, they are ready 0.3 to 0.4 s after the last has started, or 1.6 to 3.2 s if each sync takes 50 to 400 ms
([how this was measured](restarting-everything.md)).

An hour of Halvard's day on 150 nodes with slow links (`bench --seconds 3600 --churn 200`, one run on 12 shared cores) had 18 nodes killed, 6 of them
wiped. Its p99 was 334 ms, and its longest wait 637 ms. From the 20th minute on, the nodes together went from 5.7 to 6.1 GB of memory, ever more slowly,
and their disks swung between about 6 and 8 GB. A later run of 31 minutes had 9 nodes killed, a longest wait of 357 ms, and 5.8 to 5.9 GB in its last 12 minutes.

### The simulator

`cargo bench -p wavefront-sim`, in simulated seconds a second on one core that has no other work.

| Case | Target | Measured |
|---|---|---|
| 5 nodes, 100 reactors, 1,000 updates a second | 200 | 226, 229, 228 |
| Halvard's calm load on 150 nodes with slow links | 0.5 | 3.3, 3.3, 3.4 |
| the same on 1,000 nodes | it runs | 0.7 (one run) |

A drawn seed takes 92 ms on average.

### Other systems

The same storm on the same kind of machine, with an evaluator written for this graph. Neither saves its input, and each makes
it in its own processes. Their programs are not part of this repository.

| System | p99, ms | Cores |
|---|---|---|
| Wavefront, 5 nodes, on the very machine of the next row | 4.1, 3.6, 4.1 | 4.8 |
| timely 0.32, 5 processes, waves of 1 ms | 3.1, 3.9, 3.2 | 8.4 |
| Flink 2.4, exactly-once, checkpoints in memory every 10 ms (three spans of 4 s in one job) | 26, 21, 20 | 6.1 |

### Other graphs

One run each.

| Graph | Case | Updates a second | p99 |
|---|---|---|---|
| Halvard with names that tell nothing | `scrambled` | 300,000 | 3.8 ms |
| 2,000 reactors wired at random | `mesh,load=200` | 10 million | 24 ms |
| reactors with 50,000 inputs | `wide` | 300,000 | 3.2 ms |
| 300 windows of up to an hour, in their first 6 s | `windows` | 300,000 | 4.3 ms |
| 3,000 of them, in their first 60 s | `windows,scale=10,seconds=60` | 300,000 | 4.0 ms |
| 8,000 reactors in a row | `chain,scale=20` | 20,000 | 4.2 ms |
| Halvard times 10 | `storm,scale=10` | 3 million | 19 ms |
| `scrambled`, `chain`, `mesh`, `wide` and `windows` over HTTP, for 4 s | `flags=--http` | | 3.2, 1.7, 2.3, 5.6, 5.6 ms |

`up` has 5 nodes ready in 0.9 s, and 150 in 1.1 s. After 590 s of storm (`history`, on 8 cores shared with other work), a
snapshot of all 46,000 signals took 83 ms, and a sink that resumed from the start needed 66 s for the 289,000 waves.

### Known limits

- **Overload.** The largest node's memory grows by a fifth to a quarter over the minute, and in every run a second or two after the end had a p99 well above the storm's.
  The causes are not known. The run on a host short of CPU served 47.5 million a second instead of 48.
- **The idle leader's memory** is at its limit, and was **30 to 31 MB** on another machine. 15 MB of it is the program's code, which all nodes on a machine share, and 8 MB is a table of the erasure code.
- **Large states.** A checkpoint pauses a cell for about 8 µs for each of its signals that changed. A cell that loses both runners must fetch its state.
- **Resuming from far back** computes the waves again, at 9 to 25 times their first pace.

## Large state on one core

| state | bytes a row in memory | saved | written | a save |
|---|---|---|---|---|
| 20 million keys in 2,000 sources, keys and values of 41 random bits | 20.4 | 16.5 | 6.9 times | 25 ms |
| 200 million | 17.7 | 15.2 | 7.5 times | 40 ms |
| 20,000 meters, each a source | 6.3 | 2.5 | 1.8 times | 261 ms |
| 200,000 | 5.2 | 2.2 | 9.5 times | 936 ms |

These are from one run each of `c0afc56` or earlier, on an AMD EPYC that was overloaded with other work, so the times are high. A save costs a few microseconds for each signal that
has changed, and a cluster spreads those over its cells. [The journal](tracked-tables.md) has more.
