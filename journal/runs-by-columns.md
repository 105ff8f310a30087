# Runs by columns

## The problem
After [the cost of a key](the-cost-of-a-key.md), five nodes still took about 1,700 ns for a reading in series of 24, against a target of 77. Each of eight kinds sorted a wave's news by key, copied each
key's amounts, and went through the general code for prices, mappings and periods, though nearly every run needs none of it.

All figures are processor time, on a machine with two to five times as much work as cores. Equal runs differed by up to a third, so only the larger ratios mean anything.

## The roofline
We had reckoned with 100 ns for a cache miss. The profiles fit about 250 on this machine. A series touches about 20 rows, and when a wave has one key for each part, as many more of the parts' own.
So one copy cannot get below about 1 µs a series unless misses overlap, and the targets need one row for a key in all signals together. That was not built.

**The size of a wave matters as much as the code.** With the same build, series of 24 took 171 ns a reading at 40 keys for each part and wave (200,000 meters), and 465 at one key (50,000).
The loaders' closed loop gave about six on five nodes.

## What each step gained
One engine, in ns for a value. The benchmark's hash of all results stayed the same through all steps.
This is the whole gain, as the median (worst) of three runs side by side:

| | series of 96 | series of 24 | single | a first mapping | a correction | spot prices anew, ms | a supplier's move, ms |
|---|---|---|---|---|---|---|---|
| 50,000 meters, 4 days: before | 148 (151) | 270 (292) | 4,570 (4,870) | 4,210 (4,670) | 25,900 (27,500) | 536 (536) | 387 (397) |
| after | 88 (97) | 150 (172) | 2,550 (2,670) | 3,010 (3,290) | 17,600 (18,000) | 403 (426) | 396 (432) |
| 5,000 meters, 40 days: before | 101 (108) | 193 (210) | 3,400 (3,450) | 4,720 (4,780) | 20,000 (21,000) | 278 (293) | 166 (174) |
| after | 64 (66) | 96 (102) | 1,600 (1,650) | 2,410 (2,570) | 11,700 (11,700) | 215 (215) | 147 (150) |

Only the first step was timed by itself, once:

| 50,000 meters, 4 days | series of 96 | series of 24 | single | a first mapping | a correction |
|---|---|---|---|---|---|
| before, built without link-time optimisation | 202 | 383 | 6,700 | 5,350 | 34,400 |
| before, with `thin` | 150 | 288 | 4,660 | 4,090 | 27,600 |
| step 1 | 98 | 228 | 3,380 | 4,750 | 29,200 |

| 400,000 meters, 2 days, run side by side | series of 96 | series of 24 | single | bytes a meter |
|---|---|---|---|---|
| before | 302 | 577 | 9,580 | 2,850 |
| step 1 | 253 | 346 | 5,540 | 2,840 |

Figures from builds without link-time optimisation are thus about a third too high. The changes within a step were not timed apart. Where a share is given, it is that of the profile before.

**Step 1.**
- **Skimming** (`Intake::skim`). Each run is first offered to the kind, which counts it with one row and a column, or declines it. Only what is declined is sorted by key and takes the general code.
  A mapping is read from its newest reading, and a plan's prices are kept for the last times that were asked for. The kinds were 40% of a series of 96.
- **`RowMap`** has each row beside its key, and grows by quarters. The standard map takes two misses, and is under half full at the 3,900 keys that a national part has.
- **Writes wait in a queue,** and are then made part by part, into lists of the right size. Growing those was 5%.
- **A group's report** is a flat list of sums. It was an encoded struct with two lists for each group, and in a cluster nearly each series has a feeder of its own.
- **The store** keeps its keys' heads from one log to the next, stores them in one merge (7%), and logs rises in whole bytes and not as varints (4%).

**Step 2.**
- **Pricing anew** asks a key's plan what has moved, and not its lookup. A month took 27 ns a reading, of which 8 were the plans' columns, which each engine works out once.
- **A period that is closed again** stays unpacked in its key's row. In a long history, nearly every series does that.

**Step 3.**
- **Rows are fetched for 16 parts at a time,** with the processor's own instruction. Loads that only stood in for that had to be waited for, part by part, and were a fifth of a single reading.
- **A revision of one int** is judged by the read that the run's check has made (17% of a correction), and an old reading's change no longer looks for the newest (6%).
- **Regular floats are columns** in the store, like ints.
- **A price's many changes** in one wave take one scan, and not a search each.

## What failed
- We expected step 1 to gain a factor of four. It removed instructions, and the time was in misses.
- **Skimming gave a wrong bill,** which seed 900000059 found and no test of the graph crate. The keys to price anew were chosen before the wave's runs had widened their times. Such a run is now declined.
  Those tests restore the engine in each wave and have readers that need each amount, so they seldom skim. `tests/graph/keys/regular.rs` does.
- Looking two kinds deep for a key without amounts read a part that the cut had put elsewhere.
- The smaller maps did not show in the resident memory of one engine. We did not find out why.
- On paper: merging pages by copying their packed segments. A day's series lies in two buckets, so the work for each segment would stay, and that is about as much as for its values.

## On five nodes
200,000 meters for 2 days, with step 1, on 4 cores. Every key was checked.

| ns for a reading, over all nodes | before | step 1 | target |
|---|---|---|---|
| series of 24 | 1,736 | 755 | 77 |
| single readings | 21,000 to 28,000 | 8,300 | 367 |
| pricing three days anew | | 245 | 2.9, for a month |

The first column is from [an earlier run](keyed-readings-on-the-way.md) without link-time optimisation. One meter's last days took 22 ms at p99, and statements were read out at 610,000 a second.
Each further meter took 7.3 KB over all nodes after the history, against a target of 2, so the wide size needs at least 30 GB.

## What is left
- **Sealing is a third of a long history.** Each reading is packed twice, since a day comes in two runs or more, which are merged.
- **A meter's first days are dearer by a sixth.** Each rise that is its fastest yet leaves a mark in a sorted table.
- **Pricing anew opens each day's page for each key.** That is a third of it.
- **Memory.** By our count a meter has about 1,400 bytes in one copy beside its pages, and 300 more as its last save. Seven values take 44 each where an int would take 22.
- **Expiry** goes through each key's day reading by reading. No benchmark runs long enough to show it.

## A million meters
Two days on five nodes that shared four cores of a busy machine. The mappings and the history alone were checked: 601 ns a reading, and 8.9 GB. Three runs of all phases did not finish, and no cause was found.
1. With `history_disk_bytes` at 500 MB, a node was called down, runners started again 13 times for a lost page, and all cells ended on two nodes.
2. With defaults, the history took 2,030 ns a reading, and the month's edit failed for want of a leader.
3. With defaults, the folders grew from 10 to 25 GB in two minutes of corrections. We guess that small seals merge the same pages again and again.
