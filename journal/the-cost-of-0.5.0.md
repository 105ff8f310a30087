# What the fixes since 0.4.0 cost

Halvard's storm ran on 5 nodes on a quiet 32-core machine. The two programs took turns, for three runs of 60 s each, and outputs were checked.

| Program | p99, ms | Cores |
|---|---|---|
| 0.4.0 | 6.8, 7.3 and 7.3 | 3.9 to 4.1 |
| `887647d2`, shortly before 0.5.0 | 6.8, 7.1 and 7.9 | 3.9 to 4.3 |

These runs show no difference.

`benchmarks/run.py national,meters=100000` loads 40 days in one pass of about 35 s. It also ran three times in turns.

| Program | History, ns for a reading | One bill's series of 30 days: p99, ms |
|---|---|---|
| 0.4.0 | 677, 553 and 608 | 23, 18 and 11 |
| `9458e9e4` | 632, 579 and 642 | 51, 38 and 58 |

The series is slower, probably since it [left the wave's job](readers-apart.md), and saves and restores its part.

Both loads ran again in the same way once admission went by work, and jobs read pages ahead.

| | 0.4.0 | `f63eac37` |
|---|---|---|
| The storm's p99, ms | 7.0, 6.5 and 6.8 | 7.2, 7.1 and 7.5 |
| A reissue of spot prices, ns for a reading | 109, 126 and 109 | 97, 108 and 111 |
| Corrections, µs each | 75, 86 and 75 | 73, 76 and 78 |
| One bill's series of 30 days: p99, ms | 16, 10 and 19 | 41, 41 and 44 |

So the storm's p99 is now about 0.4 ms higher. Which fix costs that was not measured.
A bulk load of history took 586, 643 and 567 ns a reading on 0.4.0, and 597, 671 and 584 ns on `deecd9f0`: 2 to 4% more.

The last runs were of `cf878a51`. Its third was disturbed by other work on the host, and is in brackets.

| | 0.4.0 | `cf878a51` |
|---|---|---|
| The storm's p99, ms | 7.2, 5.8 and 6.3 | 7.1, 6.1 and (39.6) |
| History, ns for a reading | 562, 499 and 535 | 561, 589 and (876) |
| Corrections, µs each | 79, 68 and 72 | 96, 91 and (138) |
| One bill's series of 30 days: p99, ms | 17, 8 and 13 | 48, 48 and (109) |

So corrections now cost about 30% more. Which fix costs that was not measured. An earlier set, of `fc95c5ee`, gave the storm a p99 of 7.1, 7.4 and 8.2 ms, against 7.7, 7.1 and 7.4.

Users' prices and series under writes were not measured. Each file in [`bugs`](bugs) has the other costs of its fix.
