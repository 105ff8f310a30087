# The cost of a key

## The problem
The national load took 1,650 ns for a reading in series of 24, over five nodes, against a target of 77. Cells took 85% of that. History whose days came in any order took
ten times as long, so 100,000 meters for 40 days would have needed over an hour.

`cargo bench -p wavefront-workload --bench national` plays the load in one engine, in waves of 2,000 meters, and prints a hash of all results. That stayed the same through every change below.
All figures are processor time of single runs, on a machine with three to four times as much work as cores. They vary by a tenth, and are good for ratios only.

## The roofline
A series touches about 20 rows: the store's head, the dial's state, three mappings, and a value and a state for each reactor. A wave's keys are scattered, so each row is a cache miss.
At 100 ns a miss that is 2 µs, or 83 ns a reading in one copy, unless misses overlap. The work on 24 ints is under 100 ns. So **the target, 38 ns a copy, needs one row for a key in all signals together,**
or waves so large that they pass through the rows in order. A graph of separate operators cannot meet it by tuning.

## What each change gained
In ns for a value, writes and reactors together.

| change | series of 24 | single readings | series of 96 | days in any order | a first mapping |
|---|---|---|---|---|---|
| before (100,000 meters; 1,000 for the fourth column) | 960 | 15,700 | 352 | 5,360 | 17,000 |
| the open part of a store is a log | 810 | 15,600 | 348 | 5,400 | 14,700 |
| rows in hash maps, fetched ahead; long rises by columns; no work for a key without amounts | 597 | 11,700 | 299 | 459 | 7,600 |
| the same build (50,000 meters) | 482 | 8,490 | 280 | | 6,310 |
| a smaller `Facts`, and fewer passes over a page | 427 | 6,860 | 262 | | 6,130 |

The third row's parts were not timed apart. By the profiles, the long rises are all of the fourth column, the keys without amounts the fifth, and the maps the rest.

- **The log** (`store/open.rs`). Open data were a sorted list that each write shifted, sealed every 4,096 data, so that each was merged four or five times. They are now appended, and sealed about once a day.
  A save writes each entry once. It costs 400 bytes a meter more, for its index and for holding up to a day.
- **Hash maps.** A `KeyMap` was a sorted list of pages, and a search took about nine misses. Its pages now exist only in saves. Going through the keys in order takes a sort.
- **Long rises.** A rise across a gap of days was cut at every price by the general code, at 1 µs a cut. Its quarter hours are now a column, like any series.

## What failed
- We expected the log to halve the cost of a write. It gained a third for series of 24 and nothing for 96: a day still comes in two or three runs, which are merged once more.
- The first version of the long rises gained nothing. Such a rise travels as a run of one step, and only pieces were looked at.
- The first log had an entry for each reading and each change of a head. A source of one meter then saved 610 bytes for a reading, and not under 280. Regular readings in a row now share an entry, and heads stay in their table.
- On paper: keeping a key's open data in its row. Each save would then write every row of a page, which for a plain source with millions of keys is 80 MB a checkpoint.
- On paper: a search by interpolation in the sorted pages. It would have saved two misses of nine.

## What is left
The profile is flat. Of a series of 24:

| share | where |
|---|---|
| 30% | the write: the log 5, sealing 10, the dial 8, the head 5 |
| 21% | five passes for the five `group_sum`s |
| 17% | `register`, `bill` and `close`, key by key |
| 14% | their rows' misses |
| 8% | settling values, and the deltas |

- **A correction takes 36 µs.** It searches the same page seven times, through iterators that are large to move. At 2% of the readings that is more than the readings themselves cost.
- **Pricing a month anew takes about 55 ns a reading,** against a target of 1.5 a copy. Each key opens each day's page by itself. Reading a part's pages once for all keys is the next step.
- **A meter takes 3 KB in one copy,** against 1, at 50,000 and 100,000 meters. Parts of only 400 keys inflate that. Eight values of 32 bytes, the dial's state and the log's index are most of the rest.
