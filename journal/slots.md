# Slots

## The problem
A single reading took 3,260 ns in one engine, against Flink's 734, and a reading in a series of 24 took 198 against 154. The
profile had no peak. A reading passes through nine operators, and each ran once for each part that had news: with 2,000 meters in a
wave and 256 parts, that is once for eight keys, and in a cluster often once for one. Each run fetched its part, allocated its lists
of news, looked its key up in two or three maps, and freed the lists again. A model with one row for each key took 365 and 26 ns.

## The designs
| design | why, or why not |
|---|---|
| Operators run once a wave, but on the parts' hash maps | No second home for a key's state. But a reading still needs ten lookups, each behind three pointers, and a look at its part for doubts, bars and quarantine. |
| A part's maps become columns by slot, of today's row types | It would serve floats too, and save memory. The pointers and the looks at the part stay, and every operator that goes by key pays for an index. |
| Rows are the only home of usual keys, and are saved by column | The fastest and the smallest. It changes saved bytes, and so all that reads them: edits, mirrors, conversions and the raise. It could not land in steps. |
| **Rows are a write-back cache over the maps** | Chosen. The loops and the rows are those of the third design, which can follow from it. It costs memory, and a write-back before each checkpoint. |

Only the last was built. It needs no version: saved bytes, deltas and the hashes of outputs are those of 0.5.0, so the bench's hash over
all steps did not move, and neither did the bytes of its checkpoints.

## How it works
- **A source finds a key's slot once,** and puts its runs and their slots into a *feed* for all parts.
- **An operator's slotted loop is its former `skim`,** taken out of the parts. It may decline any run, which then goes to the part's
  `each_key`. That evicts the key's words first. So there are two copies of the arithmetic, as before.
- **A part is not run if all its news are runs that were taken.** `close` saves the clocks of its part's last run, so the frame tells it those later.
- **A row is packed when a run needs it.** So whether a run is taken depends on the key's state, and never on what the rows hold. That matters,
  because the two plans give equal values but not equal bytes: `close` may keep another period open. A twin that has just started has no rows.
- **The maps lag only in numbers.** They always have all keys and errors, which is all that a slotted operator's `each_key` asks of its inputs.
  A signal with any other reader, or with a ledger, also fills its parts' news and maps in each wave.

## What it gains
Figures are ns of processor time for a reading, as the median of three alternating runs with their range. The bench is `national`, with 200,000 meters
and 2,000 in a wave. Sixteen benches ran at once on 32 cores, so all figures are high, and a difference under a fifth is noise.

| slots alone | before (`e8dd2ddc`) | with slots | with slots declined |
|---|---|---|---|
| a single reading | 4,065 (3,906 to 4,067) | **2,450** (2,033 to 2,557) | 8,585 |
| the same with 200 meters in a wave | 6,895 (6,666 to 7,570) | **3,147** (3,006 to 3,236) | |
| the same with 600,000 meters | 5,305 (4,568 to 5,689) | **2,230** (1,842 to 2,592) | |
| in a series of 24 | 252 (251 to 254) | **168** (151 to 184) | 403 |
| in a series of 96, of which half are a key's first | 153 (147 to 168) | 138 (130 to 141) | 238 |
| a correction | 21,372 | 21,371 | |
| a mapping's first write | 5,219 (4,123 to 5,867) | 5,211 (4,811 to 5,800) | 4,215 |
| resident bytes for a meter | 2,889 | 3,141 | 2,878 |

Those include fetching rows and cold state ahead, whose own gain was not measured. In the bench `billing`, with 40,000 meters, floats stayed as they were
(12,405 and 12,356 for a single), and so did singles at irregular times (2,951 and 2,893). **Series at irregular times were a tenth to a quarter slower**
(1,409 and 1,754 in series of 96, 1,305 and 1,451 in series of 24): each rise is a run of its own, which is fed, offered and then declined by `bill`.
Corrections in its graph `close` took 13,900 before and 19,900 with slots, and 14,500 and 15,500 in `bill`. That step lasts under a second, and the cause was not found.

With the open days and the cheaper prices and groups that came beside slots, and with nothing else running:

| | `c703c80d` | `dd009139` |
|---|---|---|
| one engine: a series of 24 | 217 (197 to 258) | **117** (115 to 148) |
| one engine: a single reading | 3,120 (3,083 to 4,226) | **1,123** (1,107 to 1,272) |
| five nodes with 400,000 meters: a series of 96 | 669 (650 to 689) | 631 (570 to 644) |
| a series of 24 | 766 (726 to 807) | **594** (553 to 633) |
| a single reading | 9,740 (9,335 to 10,184) | **6,836** (6,115 to 7,002) |
| a correction | 81,459 (81,063 to 89,084) | **61,274** (59,783 to 61,761) |
| a mapping's first write | 12,309 (10,547 to 12,417) | 13,165 (12,911 to 14,698) |
| all nodes' memory after the singles, in MB | 5,822 (5,763 to 5,953) | **6,666** (6,656 to 6,728) |

Every key was right in each run. Rows explain about 200 MB of the further memory, and the rest was not traced.

## A key's words side by side, or a column for each operator
`0dd1744d` has both, by the variable `COLUMNS_APART`. There the columns lie apart within each chunk of 128 slots.

| a single reading; a series of 24 | side by side | columns |
|---|---|---|
| 200,000 meters | 2,450; 168 | 2,196; 161 |
| 200 meters in a wave | 3,147; 294 | 2,994; 280 |
| 600,000 meters | 2,230; 172 | 2,112; 174 |

Each median lies within the other's range or within a tenth of it, so the numbers do not choose. The model had found rows a sixth faster, but it had little else to do.
Words stay side by side, since one fetch of three lines then brings the whole row, and that is less code.

## Why a series still takes over 90 ns
These are shares of the stacks' samples at `dd009139`, without checkpoints.

| % | series of 24 | single |
|---|---|---|
| the store | 29 | 17 |
| values and deltas | 16 | 20 |
| the parts' own runs, here mostly each key's first amount of a new month | 16 | 1 |
| the dial | 11 | 12 |
| the slotted loops of `register`, `bill` and `close` | 10 | 12 |
| both sides of the groups | 10 | 15 |
| the queue, the frame and the rest | 8 | 23 |

The slotted loops themselves take about 12 and 135 ns. The rest is spread, and mostly waits for memory. A write still finds its key three times: in the store, in the dial's tips and in the rows.

**Checkpoints now cost more than the work.** With one after every 50 waves, so that each key is saved once for each reading, saving takes 1,880 ns for a single reading, against 1,270 for
the reading itself. The write-back is 23% of that, and is new. So the next steps are, by their likely gain:

1. Save changed rows by column, and drop the maps' entries of keys that have rows. The model took 140 ns. That also gives the memory back.
2. Put the dial's tip and the store's head into the row.
3. Leave out the deltas that nobody reads.
4. Price a rise at irregular times in the slotted loop.

[The instructions of a reading](instructions-of-a-reading.md) has what followed.

## How it is tested
Each keyed test of the `graph` crate now runs four further engines. One keeps its rows, and its twin starts from each checkpoint and must save the
same bytes. In one the keys leave their rows for two waves in five, and one has no slots. All must report the same in each wave. The simulator's
witness has no slots, and its nodes call `Engine::invariant`.

## What went wrong
- The first build gained nothing. A `lookup` seemed to read the meters' source, because its mapping's source does. So that source filled its news,
  and all readers ran all parts as well. A graph with an alarm on each bill would have met the same, so slotted readers now skip a part whose
  news have only runs and ints, wherever those come from.
- The first test demanded equal bytes of both plans, and failed for `close`, as above.
- The first invariant compared a row's mappings with the series. That may read a page, which only a job may do, and 2 of 80 seeds found it.
