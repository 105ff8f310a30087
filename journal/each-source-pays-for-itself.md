# Each source pays for itself

## The problem

A region took as many bytes as it had lately finished, whoever had sent them. The [second limit](admission-by-work.md), in keys, was shared by all plain sources of a route. So cheap work earned credit for costly work, in three ways.

| Cheap | Costly | Bills waited |
|---|---|---|
| a price that 500,000 bills read | a rating that 500,000 formulas read | 27 s |
| history of a dial | corrections of the same dial | 5.5 s, on 150 machines |
| nothing: the limits were new, or an edit had dropped them | any of those, or a plain kind that declares no cost | 6 to 12 s |

## Options

| Option | Verdict |
|---|---|
| Time each reactor on the runners, and charge its sources | Not built. It needs a clock in the engine and a new report, so version 6 would go unguarded. And it would not tell a correction from a reading |
| Divide the runners' mean time for a wave by the wave's bytes | Not built. One cheap update would earn credit for thousands |
| **A gauge for each source, route and manner** | Built. It is the gauge that regions have, so a flow may have four times as much under way as it has itself got through in time |

## The rules

- A *manner* is whether updates revise, whether they are series, and their age: under a minute, 32 minutes, 17 hours, 23 days, and so on. The head of a run tells it, so no batch is unpacked for it. While all claims fit, the leader adds them up and takes no question apart.
- Plain sources count together only if the same keyed reactors are behind them.
- Corrections and single old readings start at what a core corrects in 300 ms at 0.1 ms each. A route to a user's kind starts at four small batches. A plain source that visits all keys starts at one wave.
- That source also earns no more than 600 ms at 2 µs for each key and reactor. A rating that is written with its old value is cheap, and says nothing of the next. A wave merges all its updates, so the limit costs a round trip and no rate.
- A flow is known by its source's name and by the reactors behind it. So it outlasts an edit, unless that changes what it runs.
- A new leader reads the last 300 ms of the log that it has inherited, and lets in as much. No message was needed.
- A job has at most twice as many fed waves as the one before.

The regions' limit in bytes stays, since only it bounds the sum of all flows.

## Results

One run each, with five nodes on four cores of a machine that had three times as much work as cores. The old build was the optimised one, and the new one was not.

| Longest wait of bills, s | Before | After |
|---|---|---|
| a hot rating after a hot price | 27.0 | 0.8 |
| the same with `linear` | 10.7, by the tester | 1.3 |
| the same with no calm before | 7.4 at a million, by the tester | 0.9 and 0.9 |
| an edit beside it | 6 to 12, by the tester | 1.1 |
| forty updates of 200 ms for a plain kind | over 2 | 0.6 |
| `scenarios/apart/hot-source.toml` | 30.4 | 1.3 |

With no calm before, the first build gave 2.3 and 2.5 s, and its log showed two costly waves under way. By reading, a writer that had been passed over had overdrawn the limit of one. Now only a batch for several such sources may. The machine was also less busy in the later runs. The other parts were not timed apart.

`storm` and `bills` kept their rates. In `national` with 100,000 meters, history took 8.1, 8.1 and 9.7 s against 8.0, and corrections 2.7, 3.5 and 6.8 s against 3.6. Phases without writes varied as much, so no loss of rate could be told from the noise. From a write to its sink, `timed_corrections` had a p99 of 96, 108 and 254 ms against 40 to 53. That may be the low start, and was not traced.

A first comparison showed history a quarter slower. The newer benchmark also probes bills, which lowers the priority of keyed jobs, and with the same benchmark for both that gap was gone.

## What is left

- One wave that takes over 2 s is late, and so is all behind it in its cells.
- Each primary takes at least one batch of a flow. So a hot source whose writers are hashed to many shards can have as many waves under way.
- A cost that depends on the values can still surprise a limit that cheap values have raised.
- A run of floats or of few updates goes by its first update.
- A late reading without a revision, within a series, counts as history.
