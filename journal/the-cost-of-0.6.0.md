# What 0.6.0 gains and costs

These are all the runs behind [Performance](../docs/performance.md). 0.5.0 is `d2ec2291`. The machines were virtual, with 32 AMD EPYC cores and 128 GiB, and the builds ran in turns, 0.5.0 first. Figures are in the order of the runs.

## The release candidate, `bef9dd65`

**The host was busy.** In the three turns, the machine's cores waited for the host's for 20, 974 and 2 s under 0.5.0, and for 12, 216 and 36 s under the candidate. So the second turn is poor for both, and the third favours 0.5.0.
Nothing was repeated or left out. One engine's hashes were equal in all six runs, and every run of `storm`, `national-million` and `writers` that ended was verified.

| One engine, `national -- 200000 2` | 0.5.0 | candidate |
|---|---|---|
| a reading in a series of 24, ns | 262, 204, 253 | 127, 213, 109 |
| a single reading, ns | 4,362, 3,380, 4,205 | 942, 1,878, 855 |
| a correction, ns | 25,193, 21,793, 23,333 | 9,543, 15,482, 9,453 |
| `spot_reissue`, ms for each value | 4.96, 4.11, 4.25 | 3.38, 4.90, 3.40 |

| `storm,seconds=60` | 0.5.0 | candidate |
|---|---|---|
| p50, ms | 2.8, 7.6, 2.7 | 2.8, 4.3, 3.0 |
| p99, ms | 6.5, 25.9, 6.5 | 6.6, 13.2, 7.2 |
| the longest wait, ms | 31, 60, 18 | 25, 33, 30 |
| cores | 3.9, 5.5, 4.0 | 4.0, 6.1, 4.1 |
| the largest node, MB | 276, 291, 250 | 254, 290, 264 |

### `national-million`

The phases `idle`, `setup`, `mappings` and `timed_mappings` ran, but their figures were not kept.

| Phase | ns each, 0.5.0 | candidate | millions a second, 0.5.0 | candidate |
|---|---|---|---|---|
| `history` | 1,112, 1,593, 864 | 826, 1,200, 863 | 15.6, 8.74, 19.3 | 19.6, 13.0, 18.4 |
| `day` | 1,247, 1,907, 921 | 762, 1,469, 764 | 15.1, 8.10, 21.4 | 24.6, 11.6, 24.8 |
| `singles` | 16,655, 18,937, 11,916 | 5,639, 7,628, 5,690 | 1.30, 0.948, 2.18 | 3.45, 2.33, 3.52 |
| `month_close` | 62,459, 71,627, 54,900 | 55,471, 69,265, 55,816 | 0.281, 0.186, 0.279 | 0.313, 0.249, 0.304 |
| `corrections` | 214,834, 266,269, 169,977 | 80,386, 113,001, 83,918 | 0.130, 0.070, 0.168 | 0.340, 0.202, 0.322 |
| `late_series` | 13,524, 13,806, 10,907 | 7,376, 10,864, 7,946 | 1.77, 1.30, 2.20 | 3.29, 1.89, 2.56 |
| `spot_reissue` | 214, 255, 177 | 178, 273, 199 | 126, 82.6, 155 | 151, 88.2, 124 |
| `supplier_move` | 277,429, 478,186, 263,543 | 276,123, 428,245, 308,356 | 0.097, 0.043, 0.106 | 0.093, 0.051, 0.080 |
| `statements` | 6,829, 9,226, 6,089 | 6,410, 8,705, 6,952 | 1.76, 1.25, 1.95 | 1.77, 1.52, 1.81 |

| Phase | all nodes' GB, 0.5.0 | candidate | the storm's p99 in ms, 0.5.0 | candidate |
|---|---|---|---|---|
| `history` | 9.2, 8.2, 8.0 | 10.1, 9.7, 9.8 | 45, 87, 27 | 22, 43, 27 |
| `day` | 10.8, 9.8, 10.1 | 11.3, 12.2, 11.2 | 76, 90, 23 | 20, 57, 23 |
| `singles` | 11.8, 10.7, 11.3 | 11.8, 12.3, 11.8 | 36, 66, 27 | 19, 32, 31 |
| `month_close` | 12.5, 11.7, 10.7 | 11.1, 11.8, 12.4 | 114, 134, 84 | 65, 159, 63 |
| `corrections` | 9.6, 8.9, 9.3 | 10.8, 10.1, 10.8 | 39, 114, 23 | 34, 81, 34 |
| `late_series` | 9.6, 8.9, 9.3 | 10.8, 10.0, 10.8 | 18, 91, 21 | 18, 50, 35 |
| `spot_reissue` | 9.6, 9.1, 9.4 | 10.8, 10.8, 11.0 | 23, 127, 26 | 22, 84, 29 |
| `supplier_move` | 9.7, 8.9, 9.4 | 10.6, 11.2, 10.5 | 31, 96, 19 | 26, 74, 31 |
| `timed_corrections` | 9.8, 8.3, 9.7 | 9.8, 10.8, 10.1 | 23, 20, 11 | 23, 23, 29 |
| `last_30_days` | 8.2, 8.2, 8.7 | 9.2, 9.8, 9.8 | 14, 21, 21 | 7, 24, 16 |
| `statements` | 8.2, 8.3, 8.7 | 9.2, 9.8, 9.6 | 14, 40, 11 | 11, 17, 18 |

| p99, ms | 0.5.0 | candidate |
|---|---|---|
| a timed correction, from receipt to sink | 3.9, 5.8, 4.3 | 3.7, 3.0, 2.8 |
| from write to sink | 48, 76, 51 | 75, 132, 60 |
| a bill's series | 18.9, 26.9, 18.5 | 11.9, 29.6, 11.7 |
| a dial's series | 15.1, 22.6, 15.5 | 9.5, 36.3, 12.1 |

Both releases were slower than [on a quiet machine](instructions-of-a-reading.md#on-a-quiet-machine), and 0.5.0 mostly by more. There the ratios were 0.77 for a series, 0.49 for a single reading and 0.63 for a correction. Here they are 0.61, 0.34 and 0.39.
In the third turn alone they are 0.83, 0.48 and 0.49. So the better ratios may be the host's doing, and are no proof of a further gain.
The loss in reading statements is gone. The larger memory stays. The longer wait from a correction's write to its sink shows in all three turns, and was not traced.

### Many writers, and overload

| | 0.5.0 | candidate |
|---|---|---|
| `writers`: thousand batches a second, of 200 offered | ended after 60 s, ended after 51 s, 48.7 | 200, 200, 200 |
| p50, ms | 10,781 | 10.0, 444, 10.6 |
| p99, ms | 30,425 | 129, 2,359, 232 |
| cores | 1.6 | 4.3, 5.7, 5.2 |
| 429s | 434,693 | 0, 776,478, 13,162 |
| `overload,seconds=20,flags=--no-verify`: million updates a second | 9.62, no time left, 8.77 | 14.2, 11.7, 10.4 |
| p50, ms | 311, 314 | 222, 370, 302 |
| p99, ms | 888, 2,150 | 2,458, 1,465, 3,590 |
| the longest wait, ms | 2,507, 3,439 | 3,754, 3,328, 5,292 |
| the longest from a receipt to the sink, ms | 252, 224 | 172, 256, 398 |
| the largest node, MB | 773, 981 | 1,306, 1,049, 1,021 |
| cores | 5.5, 5.3 | 7.4, 8.0, 5.9 |

The candidate had an election in the second run of `writers`, and at least one in the first of `overload`. No fault was injected, and the causes were not traced.
Both releases served about half of [what 0.4.0 did](earlier-figures.md#overload) on another machine, on few cores. This disk may be the limit, but that was not checked.

## Before the last changes to ingest and checkpoints, `e07181bb`

| | 0.5.0 | `e07181bb` |
|---|---|---|
| one engine: a reading in a series of 24, ns | 246, 238, 210 | 113, 126, 121 |
| a single reading, ns | 4,235, 4,106, 3,508 | 879, 907, 881 |
| a correction, ns | 26,266, 23,799, 22,147 | 10,009, 10,111, 9,820 |
| `storm,scale=10,nodes=30,seconds=60`: p50, ms | 22.7, 22.9, 20.7 | 21.6, 20.8, 18.0 |
| p99, ms | 119.9, 104.8, 97.2 | 117.1, 98.9, 85.1 |
| cores | 17.3, 16.1, 16.4 | 17.1, 15.9, 15.7 |
| `bills,seconds=60`: p99, ms | 8.5, 8.4, 8.0 | 8.8, 9.1, 9.1 |
| cores | 3.1 | 3.2 to 3.3 |
| `files.py PROGRAM by-meter`, million rows a second: `import` of CSV | 2.11, 2.24, 2.21 | 1.90, 2.10, 2.18 |
| of Parquet | 2.29, 2.23, 2.28 | 1.79, 2.24, 2.24 |
| `series` to CSV | 5.41, 6.10, 6.01 | 5.08, 5.39, 5.30 |
| to Parquet | 6.14, 6.21, 6.13 | 6.21, 5.64, 6.18 |

The p50 of `bills` was 2.2 ms in five runs, and 2.3 in one.

Flink 2.4.0 ran on the machine of the first three rows. Its figures are the median and the worst of three runs.

| ns | meters cached on the heap | straight on RocksDB |
|---|---|---|
| a reading in a series of 24 | 163 (172) | 411 (454) |
| a single reading | 847 (853) | 6,183 (6,633) |

[The time of CI](ci-time.md) has the program's size and the time of a build.
