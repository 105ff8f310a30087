# Open days, and what a correction reads

## The problem
In a cluster of 0.5.0, the store took 115 of a series' 628 ns for each reading, and 1,250 of a single's 8,300. Reading and following a correction took 54 of its 94 µs.
The profile showed why:

- A day reached the pages in two or three pieces, which were then merged. Single readings were sealed 1,024 at a time, and merged several times.
- A correction opened its day's pages three times: to judge it, to find the reading before it, and to go on from there.
- Each such page that was not in memory was read and hashed whole: 32 KB for three readings.

## Open days
From version 6, a keyed source of readings has a *row* for each key, with its head and its open days (`storage/store/{days,row,packed}.rs`). A regular stretch of a day is lengthened in place, by two bytes for each reading.
Floats with up to three decimals are held as ints. A day is sealed into today's pages once it is at rest, which is when a quarter to a half of the keys have been written without touching it.

The rows are a `KeyMap`, so a checkpoint writes only those that changed. No place is both in a row and in another layer: a correction cuts its reading out of the row. So the order in which layers are sealed does not matter.

The design had a new page format, in the order of slots, and an open day of 96 fixed cells. These were dropped on paper:

- **Pages in the order of slots.** Every reader of a series goes by key, so each would have needed the table of slots, and a second way to read. Today's pages already take under two bytes for a reading, and find one without adding up its day.
- **Fixed cells.** They fit only ints at quarter hours. Stretches take any step, intervals, revisions and floats.
- **A journal for saves.** It would hold 5 bytes for each single reading beside the 2 in the row, until its day is sealed.

**A wrong guess:** that mappings would gain from rows too. A row takes about 210 bytes with its map's spare room, and a mapping has one reading for each key. A meter grew by 300 bytes, so prices and mappings keep the log.

## One read for a correction
`KeyedStore::neighbours` asks each layer once for the readings before, at and after a time. The source judges by that, and the store remembers it until the wave ends, so the dial's track reads nothing.
The track follows the change by the same loop as before, so there is no second copy of the dial's arithmetic, and floats gain as well. One search shows that none of the three has a mark, where there were three searches.

The first prototype kept the neighbours in a thread's own map, and had a special loop for steady ints. Reading a window of time was dropped too: a key with a burst of a million readings would have read all of them for each correction.

## Slices of pages
A node keeps eight checksums for each page on its disk, in the index that it has anyway. A reader asks for the directory, and then for one key's bytes. After two such parts it takes the whole page, so a repricing still reads each page once.
The files have not changed, so 0.5.0 can still read them. After a restart, the first read of a page is whole and is checked by its hash.

## Floats as ints
A page of a store with open days holds a stretch of floats as thousandths, if each of them gives the very same bits back. Any other stretch keeps its bits, so `-0.0` and `0.1 + 0.2` are safe.

## One key's series
A query saved the parts that it needs between two waves, and restored them on another thread. Both encoded every key of those parts. Now a `KeyMap` that is saved for one key has only that key's row, and so does the copy that the table of slots is written into.
A signal that is looked up, and a space of one part, are still saved whole. Tables and pages are shared as before.

## What it gains
The two builds differ only in the changes above, and both have slots. They ran in turn, three times each, on 32 quiet cores. Each cell has the median and the range. The engine's hashes were equal, and the cluster's keys were all right.

| ns for a reading | Before | After |
|---|---|---|
| one engine, 200,000 meters: series of 96 | 135 (128–147) | 127 (122–129) |
| series of 24 | 158 (138–159) | 144 (135–147) |
| single | 2,050 (1,840–2,100) | 1,330 (1,320–1,330) |
| correction | 20,900 (20,000–21,000) | 13,000 (12,800–14,000) |
| one engine, bills of 20,000 meters: floats in series of 24 | 2,340 (2,220–2,390) | 1,860 (1,650–1,910) |
| jittered times in series of 24 | 1,300 (1,250–1,390) | 1,200 (1,160–1,270) |
| jittered times, priced anew | 1,480 (1,450–1,600) | 1,620 (1,550–1,620) |
| five nodes, 200,000 meters: series of 24 | 821 (814–834) | 735 (711–766) |
| single | 7,210 (6,850–7,320) | 6,900 (5,990–7,470) |
| correction | 66,100 (65,200–68,500) | 51,900 (51,800–55,300) |
| priced anew | 178 (162–183) | 188 (169–189) |

One bill's series of three days holds up the waves for 0.23 ms, against 0.69. Its rows take 1.5 ms, against 1.8. The cluster's p99 for it was 8.3 ms (7.3–10.1), against 10.0 (9.5–11.5).

The changes were not timed apart. Slices do not act in one engine, and the steps before the corrections have none of those, so their gains are the open days'.
With 30,000 meters for 10 days on three nodes and three crowded cores, a correction gained nothing: 70 to 89 µs against 69 to 86.

**A correction is still four times its target.** The cluster takes four times what one engine does, where two copies would explain two, and that has not been profiled. In one engine, most of the time is cache misses in the pages, the dial's marks and the operators.

## What it costs
Open days take more memory than the log did. With 400,000 meters on five nodes, all nodes had 5.9 GB after the history against 4.8, of which the table of slots explains about 0.2. In the runs above it was 3.35 GB against 3.15, and 5.2 against 5.0 after the corrections.
By count, a key has 220 bytes of row, 200 for each open day, 150 to 300 for the list once it has two, and the same data again in the map's saved layers. A smaller row, and saving an open day without a second copy, are the next things to try.

## Not built: one store for a cell's plain sources
The dated storm is as slow as it was. Its profile in one engine is flat: no function but `memmove` has 4%, and most of the time goes to following six or seven pointers for each update. What stands in the way of one store:

- A source's state is saved, moved between cells and converted by itself, so a shared store must be split by source at each save.
- The storm's price is dated too, so bills read their sources' series within a wave. A log that is applied only at saves would have to be applied there as well.
- `remember` is exact, so each update of a busy key expires one reading, which opens a page.

The likeliest way is rows for plain sources, with a third form of stretch for irregular times, and a decoded queue of each busy key's oldest readings. Keyed meters with irregular times would gain from that form too: a row now holds them in pairs.
