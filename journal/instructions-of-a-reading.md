# The instructions of a reading

## The problem
With [slots](slots.md), one engine took 117 ns for a reading in a series of 24 and 1,123 for a single one, against aims of 45 and 365.
Repricing had not gained. A meter took a seventh more memory than on 0.5.0, and series at irregular times were up to a quarter slower.

## Where the time went
The profile had looked as if it waited for memory. But a single reading cost the same with 4,000 meters, which fit the cache, as with 200,000.
Callgrind showed why: it ran 7,700 instructions. A rough count of what its work needs gives about 1,200.

| instructions for a single reading | before | after |
|---|---|---|
| both sides of the groups | 1,490 | 880 |
| values and deltas | 1,350 | 850 |
| finding the key, and the dial | 1,210 | 810 |
| `bill` | 930 | 550 |
| the store | 735 | 540 |
| `register` | 407 | 270 |
| `close` | 346 | 140 |

## The designs
| design | why, or why not |
|---|---|
| Rows as the only home of a key, saved by column | Not built, and still the way to 3 KB a meter. But rows were only 214 of a meter's 2,957 bytes, and the write-back about a quarter of a checkpoint. |
| Huge pages | No gain could be seen. |
| More fetching ahead | Loads stalled behind the fetches. Fewer fetches, in two passes, replaced them. |
| **Keep the two plans, and do less in each step** | Chosen. Each step can be counted and checked by itself. |

## What each step gained
Figures are callgrind's instructions in the bench `national` with 20,000 meters and 2 days, less the bench's own. They repeat on a busy machine, where times do not.
The hash over all deltas and the bytes of the checkpoints stayed the same throughout. Steps that share a row were counted together.

| step | a single | a series of 24 | a correction | a key priced anew, 292 readings |
|---|---|---|---|---|
| before | 7,700 | 16,600 | 52,600 | 83,000 |
| `127ff694`: a leaner loop that offers runs, and varints without branches | 6,870 | 15,950 | 49,300 | 81,600 |
| `1a1c2090`, `fed76c4d`: the write path, and a correction that leaves its dial steady is followed without judging each reading | 6,060 | 15,400 | 40,500 | 78,700 |
| to `38e8d1a3`: the feed has each run's times and total, and prices are read ahead | 5,340 | 14,500 | 36,800 | 77,500 |
| to `d48aae86`: fetching, packing of pages, and the steps for memory below | 5,470 | 14,500 | 32,300 | 76,600 |
| `5582fece`: a corrected day is pulled in one piece | **5,470** | **14,470** | **32,250** | **69,200** |

- A checkpoint takes 7,640 for each key, from 10,100. The write-back's share fell from 2,850 to 1,220 (`6dd11028`).
- A bill's series of 30 days takes 21 million, from 57 (`38e8d1a3`).
- Sealing a page takes 1,081 for each series, from 1,384 (`aa580432`). Growing the open days in smaller steps took that gain back.

Times below are from three runs of each build side by side, on four cores of a machine that was heavily loaded. A difference under a third may be noise.

| one engine, ns | before | after |
|---|---|---|
| `national`, 200,000 meters: in a series of 24 | 138, 109, 117 | 164, 150, 98 |
| a single reading | 1,200, 846, 1,090 | 1,152, 973, 649 |
| a correction | 16,600, 13,800, 13,900 | 13,500, 13,200, 10,600 |
| a reading priced anew | 38, 36, 42 | 30, 27, 33 |
| `billing invoice`, 8,000 meters at irregular times: in a series of 24 | 888, 830, 764 | 836, 763, 463 |
| a single reading | 1,376, 1,249, 1,182 | 747, 721, 456 |
| a correction | 14,400, 12,300, 11,600 | 16,400, 15,300, 10,000 |
| a reading priced anew | 1,073, 1,043, 957 | **215, 187, 124** |

So no gain shows in the time of a series, and floats are as they were.

## Five nodes against 0.5.0
The runs alternated on the same four loaded cores, and every key was right in each. They include slots and open days. Figures are all nodes' processor time.

| ns | 0.5.0 | with these steps |
|---|---|---|
| 200,000 meters, 2 days: in a series of 24 | 756, 520, 649 | 489, 453, 465 |
| a single reading | 7,462, 4,769, 6,230 | 3,296, 3,076, 2,775 |
| a correction | 86,700, 56,300, 71,500 | 42,200, 44,000, 37,000 |
| a reading priced anew | 216, 106, 146 | 152, 148, 95 |
| all nodes' memory after the day, in MB | 2,765, 3,031, 3,093 | **3,371, 3,303, 3,459** |
| 20,000 meters, 32 days: a reading priced anew | 93, 107 | 99, 93 |
| a bill's series of 30 days: p99, in ms | 42, 46 | 18, 23 |

The aims were two fifths for a series, a third for a single reading and for repricing, a fifth for a correction, and 10 ms. None is met, and repricing shows no gain.

## Irregular times
Each rise between two such readings was a run of its own that `bill` declined. If a price changes only on quarter hours, the rise is now cut at those, with the
same rounding as the general plan uses, and priced as a regular run (`5160c511`). This waits for version 6, since a key may then keep other bytes.
The first form kept one sum for each such run, and the test of busy keys caught its 10 MB. Sums that no reader can tell apart are now joined (`e51f7cb0`).

## Memory
Massif found these live bytes for a meter in one copy, of 2,957 in all.

| | bytes | |
|---|---|---|
| its mappings | 633 | 431 were the index of their log. A mapping that is not written for some seconds now drops it (`cb581227`). 102 were a second copy of the newest mapping, which is now only in the row (`d48aae86`). |
| pages | 446 | |
| the store's row and the open day | 401 | The open day now grows in steps of 64 bytes. |
| values | 365 | |
| saved layers | 260 | |
| slots' rows | 214 | |
| `close`, marks, tips, accounts and sums | 422 | |

Dropping the index alone made an edit build it again for each part, so a restored part now finds its newest mappings in one pass (`d26b8e09`).

| five nodes with 450,000 meters, MB, one run | 0.5.0 | `d48aae86` |
|---|---|---|
| after the history | 4,367 | 4,644 |
| after a day in series of 24 | 5,098 | 5,793 |
| after the singles | 5,523 | 5,789 |
| 5 s later, at rest | 4,348 | **4,322** |

At rest it is level with 0.5.0. **Under load it is still 5 to 14% higher.** The likely cause is that each checkpoint saves an open day whole, but that was not shown.

## What went wrong
- The first rewrite of the loop that offers runs hardly helped the groups. Each reader copied the run, and worked out its times again.
- An iterator's `skip` cost six instructions for each reading of a page.
- The rows' invariant had compared a row's newest mapping with the second copy. It now compares it with the key's value and with the store's head.
  It skips keys with undated updates, and the mapping's time after a withdrawal or a span.

## What is left, by likely gain
1. Save only what was appended to an open day. That should cut the peak of memory, and the cost of checkpoints.
2. A correction still spends 8,100 instructions on following the dial, 5,000 on pages, and 3,400 in the general plan of `close`, which has a second period open.
3. Repricing goes key by key, and not by day pages.
4. Floats have no runs, and plain dated sources do not share a store.

## On a quiet machine
`d2ec2291` and `f55633d3` ran in turns, three times, on 32 idle cores. Each figure is the median, with the worst run in brackets. Every key was right, and one engine's hashes were equal. Flink did not run beside them.

| | 0.5.0 | now | ratio | must |
|---|---|---|---|---|
| one engine, 200,000 meters: a reading in a series of 24, ns | 217 (221) | 107 (127) | 0.49 | 77 ns |
| a single reading, ns | 3,476 (3,523) | 861 (964) | 0.25 | 734 ns |
| a correction, µs | 22.3 (23.1) | 9.9 (9.9) | 0.44 | |
| five nodes, a million meters: a reading in a series of 24, ns | 940 (957) | 720 (724) | 0.77 | 0.4 |
| a reading of the history, ns | 557 (593) | 518 (526) | 0.93 | |
| a single reading, ns | 9,377 (9,658) | 4,604 (4,658) | 0.49 | 0.33 |
| a correction, µs | 100 (100) | 63 (63) | 0.63 | 0.2 |
| a reading that is priced anew, ns | 158 (164) | 138 (142) | 0.87 | 0.33 |
| a bill's series, p99 in ms, with 2 days of history | 9.6 (13.9) | 7.2 (7.5) | 0.75 | 10 ms |
| **memory after the singles, GB** | 10.8 (11.1) | 11.9 (12.3) | **1.11** | 0.63 for each meter |
| **a move to another supplier, µs** | 178 (227) | 268 (270) | **1.5** | |
| **statements read, millions a second** | 1.80 (1.80) | 1.37 (1.35) | **0.76** | |

Two copies of the engine are now under a third of what a reading in a series costs the cluster. The phases last 1 to 8 s, so it matters whether a checkpoint falls into one. That may be all of the move's loss, which one engine does not show.
