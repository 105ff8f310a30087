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
