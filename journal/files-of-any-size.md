# Files of any size

## The problem
One day of 200,000 meters is 19.2 million rows. `import` held the text, a list of rows and several hash tables of them, and refused more than 512 MiB.
A quarter of that day took 37 s and 1,500 MB. It sent single readings in order of time, which is a keyed source's slow path.

Every promise about files that come again, grow or are interrupted rested on lists of rows.

## Options
Of these, only the last was built.

| Option | |
|---|---|
| Send while reading | Needs no disk. But one bad row must import nothing, a later row may correct an earlier, and a file by time makes no series |
| A second, simpler import for large files | Two sets of promises, and a file crosses from one to the other as it grows |
| `grenad`, as Kafka's rounds use | Its keys and values are bytes, and each pass would decode a row from them. Not timed |
| Rows of fixed size, sorted on disk, with rules in place of lists | Chosen |

A record already told its rows by a count, a time and a sum of hashes. So "these rows" is a time and a last place in some order, which one pass finds.
A file that is new or unchanged needs no such pass, since the sums of the whole are known.

Most words of a sorted row go on as they did, so a run stores only those that don't. Both sorts together take 26 to 32 bytes a row on disk, for 200 in memory.
Unit tests sort in chunks of 2 KiB, so their longer files spill.

**Doubts.** Only rows in the hour that comes twice, with their neighbours' times, go through a sort by meter. The first plan was to sort the whole file twice more if it had such an hour, which every year's file has.

**Spelling.** The decimal mark and the order of dates each took a pass, and a whole one where nothing settles them. Now reading starts again when a row first does.

**One batch at a time.** Runs race for each `seq`. If the loser had a second batch under way, that could be saved behind the winner's first, with a record of rows that nobody sent.
So batches of keyed readings are large, and the next is packed while one travels.

## Wrong guesses
- **That the cluster was ready for it.** An import lists what was set aside before and after it sends. That was a replay of the whole graph on one node, which is refused past 4 GiB of state.
  In a graph with keys it is now a scan of the cells.
- **That what was sent is always the first rows of one order.** The seeded test of plans failed at seed 146: a run with `--play` and one without were both killed. The record now has a part for each order.
- **That comparing two empty texts is free.** `memcmp` was 11% of a file by meter and 20% of one by time, and is under 2% without those calls.
  An empty Rust text has a dangling pointer, and the likely cause is the masked load of AVX-512 from it.
- **That a row would cost 400 ns.** It costs twice that, on a machine whose every thread is busy.

## Measured
`benchmarks/files.py`, one run each. Three nodes and the import shared 4 threads of a machine with a load of 200 to 300 on 32, so wall times are poor and noisy.
The import was optimised within its crate, and the nodes were built without any link-time optimisation.

| 19.2 million rows | MB | s | million rows/s | memory, MB | processor, ns a row | the nodes', ns a row |
|---|---|---|---|---|---|---|
| CSV by meter | 863 | 14.4 | 1.34 | 224 | 773 | 364 |
| the same again, with nothing to send | | 9.2 | 2.08 | 232 | 696 | 23 |
| CSV by time | 863 | 21.4 | 0.90 | 250 | 1,147 | 392 |
| local times over a change of the clocks, kWh with commas, names | 1,064 | 15.8 | 1.21 | 365 | 830 | 368 |
| NEM12 | 82 | 10.4 | 1.85 | 284 | 581 | 345 |
| Parquet | | 13.7 | 1.40 | 272 | 724 | 337 |
| `series` to CSV | | 5.8 | 3.34 | 63 | 141 | 305 |
| `series` to Parquet | | 5.4 | 3.56 | 100 | 140 | 264 |

**The target of 500 MB is met. That of 2 million rows a second was not, in these runs.** No idle machine was timed.

| Other inputs | |
|---|---|
| 4.8 million rows that the one node already had, before and after | 37 s and 1,500 MB; 3.2 s and 233 MB |
| those with one late row at the end, or also with an edit | 4.0 s and 3.9 s, since finding the old rows takes a sort |
| 1,000 rows, three times each in turn | 0.07 to 0.12 s before, 0.06 to 0.08 s after |
| one reading for each of 200,000 meters | 0.77 s. The nodes take 5 µs a row |
| 960,000 rows of 10,000 keys for one plain source | readings 12.5 s, events 15.5 s, undated 2.0 s. The nodes take 13, 20 and 0.6 µs a row |

## The roofline
Splitting cells takes 55 ns a row, on a thread of its own. Sorting and writing runs take about 200 ns, on two more. The main thread takes 460 ns by meter and 570 by time,
which bounds an import at about 2 million rows a second on threads as slow as these. Its profile is flat. The next gain is to interpret blocks on several threads, which leaves the merge and the hash on one.
After that the nodes' 360 ns are the bound.

Merging the runs on a thread of its own was built and taken out. In turns, 5.8 million rows by time took 4.9, 5.3 and 5.0 s without it, and 4.7, 4.6 and 5.1 s with it.

Each record of an edited file costs a sort to rule out, if the file has more rows up to that record's time. A month's export that is edited every night can have 16 of those.

## Keys in a spreadsheet
LibreOffice Calc saved `707057500012345678` as `7.07057500012346E+017`, and rounded a key in quotes too. With a tab inside the quotes it kept all 20 digits. Excel was not tried.
pandas and DuckDB's cast read that as a number, and Polars as text with the tab. `="…"` is the usual trick, but no program reads it as a number.

## Parquet
The `parquet` crate is used without Arrow's arrays. Its values are printed as cells, so that the rules for units, zones and names are written once. That costs about what splitting CSV does.
Files of pyarrow, pandas, Polars and DuckDB were read rightly.
