# Against 0.6.0 on one machine

The new admission, checkpoints and relays all touch a wave's path. This is what they cost or gain on small clusters. Both builds were optimised, and ran in turns on 32 cores, three times each. Every output was checked.

## The usual cases
`benchmarks/run.py storm bills national`, with `e07181bb` against `3755bd94`. The host was short of processors in four of the six runs, so **the comparison rests on the one quiet run of each.** The others are in brackets.

| | 0.6.0 | New |
|---|---|---|
| the storm's p50, ms | 2.7 (4.4, 9.4) | 3.1 (2.6, 10.9) |
| its p99 | 7.3 (46, 45) | 7.5 (7.0, 44) |
| `bills`, p99, ms | 7.5 (15, 64) | 9.2 (15, 53) |
| its network and disks, MB/s | 15 and 12 | 21 and 19 |
| history, million readings a second | 32.7 (10.5, 8.7) | 30.7 (14.1, 10.0) |
| `day`, likewise. It lasts 0.1 s | 26.3 (20.3, 6.1) | 17.3 (8.3, 7.9) |
| `singles`, likewise | 1.6 (1.2, 0.45) | 1.0 (0.51, 0.52) |
| `corrections`, likewise | 0.28 (0.16, 0.14) | 0.26 (0.19, 0.16) |
| `month_close`, thousand invoices a second | 46 (30, 20) | 52 (31, 27) |
| one correction from write to sink, p99, ms | 52 (36, 35) | 29 (41, 41) |
| processor time of the whole run, s | 255 (348, 359) | 283 (366, 360) |

`day` and `singles` are slower. They are so short that a source's low start, which [each now has](each-source-pays-for-itself.md), may be all of it. That was not traced. The new benchmark also reads bills all the time, which the old one does not.

An earlier build of 0.7.0, `0ce7838d` or just before, closed the month at 42 thousand a second against 49 in every run. That no longer shows.

## Two lost zones in a load
40 nodes load 600,000 meters, and two of five zones are paused.

| | 0.6.0 | New |
|---|---|---|
| the bills' longest wait, s | 6.6, 1.9, 2.0 | 1.3, 1.7, 1.2 |
| the checkpoint's age, s | 25, 25, 25 | 5, 6, 3 |
| waves to replay | 913 to 1,352 | 221 to 364 |

The pause came 41 s into the old load, and 60 s into the new, since it waits for an old checkpoint. Noticing the loss takes 0.6 s. [Young checkpoints](young-checkpoints.md) has worse runs on a starved machine.

## 20,000 writers
`benchmarks/run.py writers`, with `e07181bb` against `1b6fc018`, on a quiet host. They offer 200,000 batches a second to five nodes.

| | 0.6.0 | New |
|---|---|---|
| served, thousands a second | 37, 41, 42 | all |
| p99, s | 43, 38, 37 | 0.26, 0.16, 0.19 |
| the longest wait, s | 44, 39, 38 | 0.37, 0.30, 0.32 |

The gain comes from keeping active writers at hand. That build has none of the new admission. A batch still writes its writer's whole row once that rests, which was not changed.
