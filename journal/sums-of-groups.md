# Sums of groups

## The problem
A feeder's energy is the sum of 400 meters, and a supplier's of up to a million, each by the mapping of the amount's own date. The meters lie in all cells.
A month's new prices change 12 billion amounts, and a back-dated move of an eighth of the meters 2 billion. Neither can travel one by one. `crates/graph/src/keys/groups/` has the parts.

## How finely a group keeps its sums
The partial side adds up by group and by *grain*, over all parts of its engine. The grain follows from the group's readers, so one build has both designs:
a reader with a quarter-hour calendar makes the first. These are one run of each in one engine, with 80 meters in 4 groups, 30 days of quarter hours, and a bill between them.

| | for each quarter hour | for each period of a reader, here a day |
|---|---|---|
| bytes told for the history | 322,249 | 3,499 |
| for a new price of all 30 days | 310,855 | 3,420 |
| for moving one meter's 30 days | 143,910 | 1,592 |
| saved bytes of the groups, at the end | 70,252 | 1,737 |
| milliseconds of those three waves | 1,502, 736, 120 | 205, 129, 2 |

The times are of an unoptimised build on a machine with a load of 200, and only their order means something. The bytes told are those of one cell. Every cell that has a meter of a group
tells as much, and 400 scattered meters are in nearly all cells. So by quarter hours the feeders' sums would be a large part of the readings over again.

The coarse sums were chosen. Their cost is that a series with finer steps is worked out from the keys. A comparison on a cluster was begun and given up:
its first run took 265 s for the history of 10,000 meters and 20 days. In a profile of a smaller run, the groups had under 1% of the samples and the bill's prices most.

Some readers can tell amounts from their sum. Ints round where a span is cut, so a price or a second mapping needs each original. The group then passes on and keeps every amount, which is right and slow.
Adding up the rises of one span first would be quick, but a bill of a group would then differ from the bills of its meters.

## Edits
An edit can make the grain finer from a date that lies within a kept sum.

| how the old sums leave | why not |
|---|---|
| restate from the start of that sum | a group without readers has one sum for all times, and its readings may have expired |
| the partial side takes back by the former grain | a removed reader leaves finer sums than any grain then knows of, and a divisor downstream would see the remains |
| keep each sum's extent, and join those that overlap | new rules of a zone make two days overlap by an hour, and a day's amounts would move to the day before |
| the final side clears all that it has kept from the date on | chosen. The partial side takes back the true amounts from then on, so what is left over lay before the date, and goes to the millisecond before it |

Only the last was built.

## `top`
A list of candidates with a threshold is cheap while values rise, but must read a whole part again when they fall. So each part keeps all its keys in order, in a table,
and tells only who joins or leaves its own best `n`. A changed key costs two writes to that table. An edit builds it anew.

## What the model found
`tests/graph/keys/regrouped.rs` works every group and statement out from the facts, under late readings, prices, mappings and dated edits, and runs each wave in one engine and cut apart.

- A calendar, asked for a time before its reader was wired, gave that reader's first period. A sum of earlier amounts landed in it. The first seed showed that.
- The first fix made stretches overlap. Values were right, but which stretch a time got depended on a cache, and so did the saved bytes. That took 178 seeds.
- A `close` that was wired after a group's unpriced amount waited for ever, since it saw the error and none of its dates.

Reading the code showed two more. A quarantined partial side left its groups showing old numbers. And the kept amounts of one group and end were one list, which took quadratic time to fill.
