# Counting readings by their own time

## The problem
The first release counted every update once, in the wave in which it arrived. For live alarms that is right. Tried on real meter files it
billed a month 27% too high, added a correction to the estimate that it replaced, and counted 20,038 of 20,000 readings from a bridge that
had been killed five times. The cases are in `crates/graph/tests/graph/cases.rs`.

## The mechanism
A source remembers the newest readings of each key (`memory.rs`), and turns each dated update into nothing, a new reading, or a change
from one value to another. Everything downstream is one idea: a `Change` has a date, something to take back and something to add.
Accumulators pass changes on, in the same frames as values. Users' reactors get the same calls as the standard kinds.

Every cell that reads a source has its own copy of it, and the copies never talk. So what a source decides may depend only on its own
updates and the waves' times. That one constraint shaped most of what follows.

## Choices
**What a released reactor sees of a revision.** Either the difference, or nothing. With the difference, `updates().sum()` comes out right,
but a reactor that looks for an update under 207 V trips on a correction of 1 V, and one that counts updates counts twice. With nothing, an
adder misses the correction, but no reactor sees a value that nobody wrote. We chose nothing. `update_sum()` does include the difference.

**A price as of a time.** A tariff's timeline is a function, not a list, so stateless reactors cannot pass it on as changes. The bill
therefore runs the price's few reactors itself, as of the reading's time (`formula.rs`), and they only pass their sources' changes through.
Routing the price's sources to the bill's cell would have been simpler, but stored programs have their routes baked in.

**Forgotten prices.** The rule is that a reading whose price is forgotten changes no value. The source would have to know what a bill in
another cell has forgotten. We worked through four ways on paper, and built only the last:

| way | why not |
|---|---|
| an age limit on the meters, with prices kept for that long | Halvard's 1,000 bills can afford about 10 s of a storm's prices. After a 15 s outage every buffered reading would be lost, though no price had changed |
| a limit in waves | the same 2 to 20 s, even when calm, and every copy of every source must save the marks |
| the bill asks the leader to log a new limit | exact and bounded, but it needs a new path from runners into the log |
| the bill keeps a count of changes, and lists what it cannot price | chosen: it prices the most, and drops nothing unseen. But the source and its totals have counted that reading |

[Prices of the past](prices-of-the-past.md) has since replaced this choice and the next. The third is the real answer, and gets less urgent once large state is cheap.

**Changed params.** After a tariff is retuned, an old reading is priced by the new rates. Keeping the old params for old dates would be
right for a yearly change and wrong for a mended typo, and nothing tells the two apart. The manual says to keep such prices in a dated source.

**The register** replays one meter from its oldest remembered reading when one comes out of order, and passes on the difference of the two
lists of increments. That costs a pass over the meter's memory once a wave, and lets the rule be a plain fold. `energy` is a second fold on the
same code. A repeat must not confirm a doubted reading, since codes for "no value" repeat. And 40000, 0, 5, 40002 looks like a new meter until
the last reading, so the old high is kept, and what the "new meter" added is taken back.

**Stale keys** are kinds, not an option of the source. A kind already knows how to leave the cluster's own outages out of a meter's age, and the
undated path stays untouched.

**The upgrade.** A block without the clocks' median is of format 1, and runs by the old rules. The release's per-key dates would have been the
most generous floor, but a copy that read only a source's updates saved none, so copies would have disagreed. All use the last old wave's time.

## Speed
An undated update must stand at its wave's time, or an older reading would replace it. So each key needs a date even where nobody dates
anything, and each bill needs its recent prices. We guessed that both would be free. They were not. The engine's benchmark on Halvard, in µs
a wave, on a machine with a load of 20 to 45, so that only rows of one run compare:

| updates a wave | 300 | 1,502 | 20,101 | 201,010 |
|---|---|---|---|---|
| the release | 71 | 194 | 569 | 1,673 |
| dates in a second cache line of each source, prices in 16-byte entries ("Give readings an identity…") | 122 | 279 | 933 | 2,675 |
| *another run, medians of five:* the release | 136 | 364 | 1,229 | 3,663 |
| the commit before readings | 150 | 393 | 1,186 | 4,621 |
| a note for each update, prices in postcard ("Keep undated updates cheap…") | 194 | 489 | 2,195 | 5,564 |
| a bit for each key, prices in 3 bytes, separate prefetch loops | 152 | 386 | 1,445 | 4,581 |
| the same, every update dated | 324 | 1,059 | 7,974 | 45,711 |

The largest single cost was not the dates. One prefetch loop for both sorts of update had grown too long to keep many misses under way.

A reading touches four more cache lines than an undated update, so in the engine alone it costs 2 to 3 times as much at the storm's rate, and up to 10 times at 67 times that rate,
where this benchmark makes many readings revisions. One later single run had the undated engine 30 to 60% behind the release, so this wants
a quiet machine.

In a cluster the engine is a small part. Five nodes on loopback, 20 s of the storm, two runs each:

| | processor seconds | p99, ms |
|---|---|---|
| the release | 37.6, 49.0 | 27, 24 |
| now, undated | 38.3, 46.8 | 40, 30 |
| now, every update dated | 46.5, 51.5 | 55, 56 |

The later rows also have a new transport, and the machine's load rose from 30 to 60 meanwhile.

## State
With 10 readings of each key, Halvard's dated state levels off at 30.3 MB, counting each cell's copy (`crates/core/tests/remembered.rs`).
A change of the graph went through after 20 s of the dated storm on five nodes. Undated, one engine's state grew from 1.35 to 3.2 MB, and saving it from 4 to 12 ms.
