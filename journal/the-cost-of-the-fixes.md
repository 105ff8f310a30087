# What the fixes since 7880328 cost

7880328 and 937551b ran in turn, three times each, on 32 AMD EPYC cores that ran nothing else:
`benchmarks/run.py storm,seconds=6 storm-dated,seconds=6 rate-20m,seconds=8 storm-150,seconds=5`. Each cell has the three runs in order.

| Load | | 7880328 | 937551b |
|---|---|---|---|
| the storm on 5 nodes | p99, ms | 9.3, 14.1, 11.0 | 14.2, 10.7, 15.4 |
| | cores | 4.4, 4.3, 4.5 | 5.0, 5.0, 5.2 |
| | MB | 119, 108, 111 | 126, 134, 128 |
| the same with dated readings | p99, ms | 69.6, 71.2, 69.2 | 70.2, 66.2, 70.7 |
| | cores | 7.1, 7.1, 6.9 | 7.4, 7.7, 7.6 |
| | MB | 241, 246, 244 | 238, 249, 239 |
| 20 million updates a second | p99, ms | 25.2, 31.3, 38.4 | 29.8, 25.2, 32.1 |
| | cores | 12.8, 12.9, 12.8 | 12.9, 13.1, 13.0 |
| | MB | 417, 424, 388 | 444, 439, 408 |
| the storm on 150 nodes | p99, ms | 21.9, 25.8, 27.2 | 21.4, 22.3, 22.8 |
| | cores | 11.4, 9.5, 9.3 | 10.6, 10.3, 10.9 |
| | MB | 66, 67, 66 | 87, 84, 86 |

The storm takes about 15% more processor time on 5 nodes, and 8% more with dated readings. Memory rose by about 15 to 20 MB, except with dated readings.
The ranges of p99 overlap in every load. The cost was not split among the fixes. Their files in [`bugs`](bugs) give the costs in availability.
