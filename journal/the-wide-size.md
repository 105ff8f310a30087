# The wide size, and the targets for keys and pages

## The question
No run of a million meters had finished, in three tries on a saturated machine. One ended in `page_lost` restarts, one at the month's edit, and one for the bytes that [checkpoints wrote](saving-keys.md).
Does the national load run with four million meters on five nodes, and how far is it from its targets?

All runs had five nodes and the benchmark on ten cores of a busy machine, without link-time optimisation. Each figure is from one run unless it is a range.

## What ran
| run | build | outcome |
|---|---|---|
| **Wide:** 4,000,000 × 2, with the storm and `history_s=40` | `5a8f48d9` | Every key and alarm was right, in 16 minutes. No node logged a warning. Memory was 19 to 26 GB, and the folders reached 38 GB |
| **Deep:** 40,000 × 430, with `history_s=10` and no storm. Then two nodes were killed, all restarted, and one was wiped | `fb70f9c0` | Every key was right, and again in an audit after the faults. It loaded 14 million readings a second |
| the metering check with faults, 2,000 × 40 on 30 nodes | with the layers only | right |
| the same, 100,000 × 40 on five nodes | about `fb70f9c0` | **Not finished.** We [stopped it](#the-check-with-100000-meters) after 25 minutes, in its history |

The first two failures did not recur, and we did not trace them.

Beside the wide load the alarms' p99 was 31 to 138 ms, but 227 among the late series and 498 in the repricing. The longest wait was 707 ms. It was 33 ms with no load, since the storm alone took half of the cores.

## The targets
Times of a reading are those of all nodes together.

| | target | measured | where |
|---|---|---|---|
| series of 24 | 77 ns | **768 to 867;** 982 beyond the storm | 200,000 meters, three runs; wide |
| single readings | 367 ns | **8,630 to 8,830;** 9,650 | the same |
| pricing a month anew | 2.9 ns | **190** | deep |
| memory for a meter | 2 KB | **4.8 KB** at the end, 6.6 in the load | wide |
| a correction of any age, from receipt to sink, p99 | 100 ms | 43; 4.7 | deep; wide |
| a mapping of any age | 100 ms | **850;** 7.6 | deep; wide |
| one meter's last 30 days, p99 | 20 ms | 18 for readings and 14 for bills. **40** with the cores shared, and **28** at the wide size beside the storm | deep |
| four million statements | 10 s | 4.7 s | wide |
| a node's memory | 400 MB | **930 to 1,190 MB** at most, 620 to 810 at the end. It rose with the days | deep |
| all disks, for a reading | 8 B | **8.7:** 4.4 in stripes and 4.3 in the runners' copies. 0.8 of those were dead pages, which stay for five minutes | deep |
| disk writes for a reading | 20 B | 17.7. It was 21.0 in a run that loaded at 8 million a second | deep |
| two nodes of five are killed: a read of the sum of all bills | 2 s | 0.39 s. We did not confirm that they shared a cell | deep, idle |
| all restart | 10 s | 1.2 s, with the files in the kernel's cache | deep, idle |
| written for a wiped node | twice its share | 1.2 times: its 1,461 MB of fragments, and 276 to the logs, in 19 s | deep, idle |

A correction at the deep size took up to 1.07 s from its sending, mostly before its receipt. We did not trace that.

## Why each is missed
**Series and singles.** [The roofline](the-cost-of-a-key.md#the-roofline) of separate operators is 166 ns for two copies, and 4,000 for a single reading. So the targets need one row for a key in all signals, which we did not build.
With 400,000 meters the cells have 78% of the time, and their profile is flat: moving memory 6%, allocating 8%, the operators' own loops 5%, values 4%, building pages 3%, grouping 3%. No change was tried on it.

**Repricing.** One engine takes 30 ns a reading, where unpacking, subtracting and multiplying need about 3. Of that, a quarter opened a page and found the key in it, for each key and day, and a quarter were the four loops over the values.
A part now keeps its pages open from key to key, looks for a key near the last, and checks a dial's rises without branches. Together these took 10,000 meters' month from 728 and 721 ms to 609 and 571, with the same results, and the history took 3 to 4% longer.
The rest needs a loop over a page's keys in place of one over a key's pages.

**A mapping of any age** prices up to 430 days of one key, and so reads and hashes 430 pages or more, for 170 bytes of each. That is reasoned from the code, and not profiled. From the kernel's cache it should take about 20 ms, as the median does.
The tail would need the pages to be asked for together, or old days to be packed by month.

**Corrections** have no target of their own, but took half of the wide run, at 15,750 a second and 100 µs in each copy. One engine needs 20 to 36. Nearly a third of the cells' time copies and hashes a whole page for one reading.
Reading on a second thread was another 18% with 400,000 meters, a third of it the copy. A job now reads on its own thread what the kernel has in memory. That gain was not measured apart.

**Memory.** With jemalloc's sampling profiler:

| 400,000 meters: 4.9 GB resident, 2.9 live | MB | deep: 2.6 GB resident, 1.26 live | MB |
|---|---|---|---|
| values and operators' rows | 580 | the page cache | 176 |
| open logs and their indexes, with the mappings' | 850 | pages that wait for a checkpoint | 158 |
| saved forms of rows and tables | 330 | blocks and blobs | 250 |
| caches of dials and mappings | 150 | recent outputs | 77 |
| pages | 220 | the storm's idle graph | 120 |
| blocks, blobs and recent outputs | 420 | | |

So half is the allocator's. A busy node keeps freed memory for 10 s. With 40,000 meters for 100 days:

| kept for | a node in the load | at most | ns a reading |
|---|---|---|---|
| 10 s | 560 to 770 MB | 816 | 527 |
| 1 s | 430 to 650 | 690 | 508 |
| 50 ms | 370 to 480 | 575 | 549 |

A shorter time nearly meets the target here. It stays at 10 s, since that spares a busy leader a fifth of its time, and we did not run that load again. That is the next thing to try.

## The check with 100,000 meters
It sends the days in any order, and strikes again as soon as all nodes are replicas. It had been through 21 elections with no `page_lost` and no twins that differed, but it compares values only later.

- **It was slow.** Compilers took over half of its cores for much of the time, each fault replays some seconds, and a day that fills a gap searches the pages on both sides.
- **It took 33 GB:** 24 in the logs, which keep every checkpoint up to 8 GiB a node, 4.7 in stripes and 4.4 in the runners' copies. The live state was about 1 GB.
- **A wiped node is refilled with all of that log through the leader,** which handles 48 MB a second. At 5 GB a node that took about 270 s, and the check allows 300. So with the default history it would likely have failed on a later wipe.
  Refilling from all members, as stripes are, would mend that.
