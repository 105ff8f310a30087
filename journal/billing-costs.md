# What billing costs

## The problem
The national load bills with `close`, on regular ints. Users bill with `invoice`, and their data have floats and irregular times. Nobody had timed those, so the bench
`billing` does. It showed that an `invoice` took 12 to 15 µs for each key in each wave, which is five times all that comes before it. [Counting gaps](invoice-gaps.md) had added
a further 140 ns for each reading in a series.

Unless a table says otherwise, figures are ns of processor time for a reading in one engine, on a crowded machine. Equal runs there differ by up to twice, so two builds ran
at the same moment on neighbouring cores, three times. The bench's hash of all values in all waves was that of 0.5.0 in every run.

## An invoice's tip
For each key with news, an invoice unpacked its book into maps, read the meter's newest and first readings, scanned the series three more times for gaps, and packed the book again.
Nearly always that changed two things: the open period's sums, and how far the meter has reported. Those now lie beside the book, in a *tip*.

| option | why, or why not |
|---|---|
| Keep each book unpacked in memory | The same bytes in every version, but about a kilobyte for each key, and the scans stay. |
| Patch the packed bytes | Varints change their length, and a second reader of the format would have to be kept right. |
| **A saved tip, from version 6 on** | Chosen. A checkpoint then writes only the tip of a usual key. |

Only the third was built. A tip has the open page itself, and calls the page's own arithmetic. An invoice without `when`, `plans` or `highest` needs only one sum, so its tip is five words,
and it runs [by slots](slots.md). In debug builds each step of a tip outside the slots is done again on the book, and the bytes must be equal.

The tip must know that no dial doubts the new readings. It first concluded that from a rise which ends at the newest reading. A new rule for dials broke that within the hour:
a dial that restarts has such a rise, and a doubt before it. The source now says which runs are sure, where it judges them.

| median (worst), the whole engine | series of 96 | series of 24 | single | correction |
|---|---|---|---|---|
| one line of a bill: 0.5.0 | 231 (269) | 690 (766) | 14,500 (15,000) | 26,500 (32,900) |
| with tips, by slots | 155 (175) | 198 (201) | 2,160 (2,200) | 34,100 (35,100) |
| six lines with times, plans and peaks: 0.5.0 | 403 (417) | 928 (1,100) | 18,900 (21,100) | 50,100 (57,500) |
| with tips | 390 (447) | 402 (482) | 5,300 (6,290) | 55,900 (61,400) |

The first pair has 10,000 meters for 8 days, and the second for 2. Both were built before the store had open days. Tips alone took the first from 587 to 335 ns in series of 24,
and from 12,300 to 4,660 for a single reading. The rest came with the slots, those of `register` and `bill` included.

**Without the store's cheaper corrections, one is 10 to 30% dearer than on 0.5.0.** It still opens the book, and now also takes back the tip and makes a new one. It no longer scans for gaps, nor reads the meter's first reading.
A key's very first series is still scanned reading by reading, which is why two days of series of 96 gain nothing.

## Prices
- A plan asked for each run whether its start takes a later price. It now remembers that until the price has news.
- A wave that moved a price threw its columns away, and worked out both the former and the present ones. It now keeps the old ones as the former.
- A plan's column was made anew for each run of other times. It now grows, and runs take slices of it.
- A piece that fits no column looked up its key's plan for each part and version. It now does that once for each key.

The last matters for floats and for irregular times. By itself it took their repricing from 4,850 to 1,290 ns a reading, and from 8,520 to 2,140. The first three showed no gain beyond the noise in one engine.

**Filling columns a stretch at a time was not built.** A tariff's stretch is remembered already, so that would save one search for each entry. The fixed cost of repricing lies
in spot prices, whose every quarter hour is a stretch of its own. It was about 100 ms for an engine, 32 days and six plans.

**Repricing regular ints is no cheaper, and misses its target of a third.** With 20,000 meters and 32 days it took 28 to 40 ns a reading on 0.5.0, and 29 to 33 after these changes.
The products are 4% of that. The rest is spread over finding each key in each page, unpacking, judging the dial again, and allocating. Only a pull that goes page by page for all keys can remove it.

## Groups
On 150 machines with four million meters, the two cells of the 10,000 feeders set the rate of all bulk, while the median machine was 3% busy. A feeder has 400 meters, so it has news in most waves,
and its cost is not spread over many readings as it is in one engine's bench. `billing groups` has about one meter of each feeder in a wave.

- The final side made a share, a list of pieces and a run of each group's ints. It now sorts them by part, and adds them.
- The ledger's table stored its changing part whenever that had 128 rows, which a part of 156 feeders passed in every wave. From version 6 on it waits for four rows a group.
- A space of groups gets a cell for 512 keys, up to one for eight nodes. That is 18 cells there, in place of 2. Its gain has not been measured here.

| median (worst), the whole engine | series of 96 | series of 24 | single |
|---|---|---|---|
| 0.5.0 | 243 (256) | 495 (513) | 6,750 (8,170) |
| with the first two | 233 (303) | 348 (530) | 4,900 (5,570) |

Series of 96 gain nothing, since they span two closed days, and the daily `close` then unpacks its row twice.

## Other data
These have the invoice of one line, and 3,000 meters for a day.

| median (worst) | series of 24 | single | repriced |
|---|---|---|---|
| floats with three decimals: 0.5.0 | 6,090 (6,270) | 26,800 (31,000) | 4,990 (5,150) |
| now | 3,900 (4,510) | 17,900 (21,600) | 1,310 (1,430) |
| times that are up to a minute late: 0.5.0 | 3,730 (4,300) | 16,700 (18,300) | 8,050 (8,660) |
| now | 1,740 (2,220) | 5,120 (5,910) | 2,170 (2,230) |

Keys from 1 on, and one meter in a thousand that reports every five seconds, cost what regular data do.

**Floats are the widest gap: twenty times the cost of ints in a series.** A source with only a `register` takes nine tenths of what it takes with a `bill` too. Each float is a fact, a change and an entry of its own,
and is read back from the store for its dial. The next step is to let a run carry the bits of floats through the source and its tracks.

## All together
This is with the slots and the store's open days too, at the sizes above. The groups had 20,000 meters for 2 days.

| median (worst), 0.5.0 → now | series of 96 | series of 24 | single | correction | repriced |
|---|---|---|---|---|---|
| an invoice of one line | 169 (292) → 107 (127) | 603 (783) → 116 (147) | 11,700 (13,100) → 1,230 (1,410) | 22,700 (27,800) → 20,200 (25,900) | 28 (34) → 27 (27) |
| of six lines | 272 (436) → 216 (421) | 705 (1,250) → 256 (541) | 16,900 (23,000) → 4,020 (5,610) | 29,600 (67,000) → 33,200 (59,600) | |
| groups | 225 (321) → 229 (255) | 305 (595) → 349 (428) | 7,100 (9,290) → 5,360 (6,010) | 20,200 (25,500) → 17,100 (21,900) | |
| floats | 4,100 (5,250) → 2,780 (4,820) | 5,110 (5,860) → 2,430 (3,940) | 23,200 (29,600) → 15,100 (26,300) | 36,600 (43,200) → 27,100 (35,900) | 4,420 (4,640) → 1,300 (1,650) |
| irregular times | 3,000 (3,520) → 2,680 (3,470) | 2,780 (4,110) → 1,460 (2,340) | 11,800 (13,000) → 2,410 (5,430) | 26,500 (28,200) → 22,200 (35,600) | 7,000 (7,240) → 1,720 (2,430) |
| `national`, 32 days | | | | | 27 (30) → 34 (37) |

The groups' gain in series did not show in these runs, so only that for single readings is established. Repricing the national load may have become dearer.

## Interfaces
The bench `gateway` times a batch of 1,000 series, as the least of 30 tries. The generated decoder branches on each byte, and a rise has one byte or two at random. A loop without that branch now reads the series' column.

| median (worst) | decoding, before | after | checking | digest and packing |
|---|---|---|---|---|
| series of 96 | 7.4 (7.4) | 5.0 (5.2) | 0.6 | 6.8 |
| series of 24 | 8.6 (8.9) | 6.6 (8.4) | 1.0 | 8.0 |
| single | 31 (32) | the same code | 9 | 57 |

Passing the client's bytes on undecoded was not built. A batch's digest is saved and must never change, and it is of every int. The log would also be 42 to 46% [longer](keyed-readings-on-the-way.md#rows-of-bits).

The Python client asked for each number whether it follows a protocol, and for each value of a series whether it is missing. It now looks at the set of a series' types once.

| encoding, median (worst) | a value of a list | of a NumPy array | an `Update` |
|---|---|---|---|
| before | 1,200 (1,310) | 1,170 (1,420) | 13,300 (14,000) |
| after | 202 (209) | 225 (226) | 2,360 (2,400) |

`import` is now the widest gap, and was left alone. In one run, a CSV file with a row for each reading took 1,310 ns a row in the command, and 417 in three nodes. Parquet took 1,210 and 341.
HTTP was not timed by itself.
