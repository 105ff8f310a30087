# What the fixes since 0.2.0 cost

0.2.0 and 92c59a4 ran in turn, three times each, on 32 AMD EPYC cores that ran nothing else:
`benchmarks/run.py storm,seconds=6 storm-dated,seconds=6 storm-150,seconds=5`. Each cell has the three runs in order.

| Load | | 0.2.0 | 92c59a4 |
|---|---|---|---|
| the storm on 5 nodes | p99, ms | 16.5, 9.8, 15.9 | 14.5, 11.2, 11.7 |
| | cores | 4.8, 4.5, 4.8 | 5.3, 5.1, 5.2 |
| | MB | 111, 111, 110 | 145, 135, 142 |
| | disk, MB/s | 10, 10, 10 | 14, 14, 13 |
| the same with dated readings | p99, ms | 75.4, 74.9, 71.5 | 73.3, 79.1, 82.9 |
| | cores | 7.4, 7.2, 7.3 | 8.4, 8.6, 9.0 |
| | MB | 237, 241, 241 | 268, 276, 271 |
| | disk, MB/s | 58, 58, 58 | 73, 88, 85 |
| the storm on 150 nodes | p99, ms | 23.9, 27.2, 29.3 | 24.0, 54.1, 25.3 |
| | cores | 9.9, 9.2, 8.5 | 10.2, 11.5, 10.8 |
| | MB | 67, 67, 66 | 88, 88, 87 |
| | disk, MB/s | 12, 13, 13 | 13, 13, 12 |

By the medians, the storm takes 8% more processor time on 5 nodes, 18% more with dated readings, and 17% more on 150 nodes. Memory rose by 21 to 31 MB, and on 5 nodes the disks fill 40 to 47% faster.
The ranges of p99 overlap in every load. In the second round of 92c59a4, which has the 54.1 ms, the cores waited 17 s for their host, against 1 s or less in the others.
The cost was not split among the fixes. Their files in [`bugs`](bugs) give the costs in availability.

Two loads were compared only on earlier commits, and on other hosts:

| Load | | 0.2.0 | Later |
|---|---|---|---|
| 20 million updates a second, on d0f6cc6 | p99, ms | 162, 301, 74 | 161, 108, 163 |
| | cores | 13.5, 13.2, 13.3 | 13.5, 13.8, 13.3 |
| | MB | 586, 572, 510 | 590, 623, 597 |
| two storms on 200 nodes with four shards, on 95970fc | cores | 17.8, 16.9, 18.2 | 21.7, 21.4, 22.0 |

On that slower host, d0f6cc6 took a quarter more processor time than 0.2.0 in the storm on 5 nodes: 7.4, 7.3 and 6.4 cores against 6.3, 5.8 and 5.9.
