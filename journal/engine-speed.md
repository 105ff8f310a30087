# The engine's speed

## The problem
Every update is evaluated by two runners, in two cells each on Halvard. At 20 to 60 million updates a second on five nodes
that leaves 10 to 25 ns an update. The first engine already followed what changed: a signal marks the edges that read it in a
bitmap, and a wave takes the marks in order. It took 56 ns an update in waves of 1 ms, and 18 ns in waves of 10 ms. Writing an
update was about 4 ns of that. The rest went to each source that was touched: five edges to mark, take and follow.

## Steps
From `cargo bench -p wavefront-workload --bench engine`: one engine owns the whole graph, on one core of an AMD EPYC whose other
cores were busy. Runs differ by about 15%, so only the first step is certain. Figures are µs a wave.

| graph | updates a wave | at first | tallies, outcomes in registers | sources in one cache line |
|---|---|---|---|---|
| Halvard's storm, 1 ms | 300 | 163 | 88 | 86 |
| Halvard's storm, 5 ms | 1,500 | 420 | 215 | 229 |
| Halvard, 20 million a second, 1 ms | 20,100 | 1,118 | 680 | 634 |
| the same, 10 ms | 201,000 | 3,577 | 2,356 | 2,200 |
| scrambled storm, 1 ms | 300 | 326 | 176 | 169 |
| chain of 400 | 20 | 17 | 9.5 | 10 |
| mesh of 2,000 | 50 | 40 | 30 | 30 |
| 8 reactors of 50,000 inputs | 300 | 75 | 36 | 36 |
| 300 windows of up to an hour | 300 | 42 | 30 | 29 |

- **Tallies.** `total`, `count`, `window` and `bill` need only the number and the sum of all their inputs' updates, and say so with
  the public `Tally` type. Sources with the same such readers are now added up as they are written, so a transformer has one edge
  in place of five, and none in a cell of bills. The price is that a `Tally` cannot tell its inputs apart.
- **Outcomes in registers.** A reactor's `Result<Value>` was 32 bytes, copied through three calls. Now the typed code compares it
  with the last value and returns "same" or an int. The chain shows this alone: 42 ns a reactor became 23.
- **One cache line.** A source took 128 bytes. Eight keys of 32 bits, with wider values in a map, make it 64. The same step stopped
  clearing the bitmap's summary at once, and inlined the standard kinds. I expected a third and got 5 to 10%, at high rates only. The
  profile still has the first touch of the source as its hottest line: 40,000 of them do not fit the second-level cache either way.
- **Saving** into one buffer, with no allocation for each signal, took Halvard's state from 4.8 ms to 2.7 ms, and now includes the
  encoding that came on top.

## Readings with dates
No benchmark had `at_ms`, which real meters send. With `-- halvard dated`, the first dated update made all later ones of its wave
wait for the wave's time, and each then went through a hash map. The machine was too busy for absolute figures, so these are
ratios between runs made one after the other, in waves of 10 ms at 20 million a second.

| step | time, against the step before |
|---|---|
| the dates of low keys in an array, behind the source's pointer | about a half |
| no wait for a date that the last wave would have believed; else only that source waits | about two thirds |
| the arrays in one table by slot | 0.6 |

A dated update now costs 1.5 times an undated one.

## What is left
A storm wave of 5 ms costs 220 µs, not the 100 that I aimed at. The hot source and the price change in every such wave, so nearly
all 6,000 reactors run, at about 35 ns each with their sources. On five nodes that is spread over twelve cells.

A window holds about 5 bytes for each wave with an update. An hour of 1 ms waves is 18 MB, copied at every checkpoint.
