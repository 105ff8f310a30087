# What the fixes since 7880328 cost

7880328 and d0f6cc6 ran in turn, three times each, on 32 AMD EPYC cores that ran nothing else:
`benchmarks/run.py storm,seconds=6 storm-dated,seconds=6 rate-20m,seconds=8 storm-150,seconds=5`. Each cell has the three runs in order.

| Load | | 7880328 | d0f6cc6 |
|---|---|---|---|
| the storm on 5 nodes | p99, ms | 28.7, 38.9, 17.1 | 43.7, 38.2, 33.6 |
| | cores | 6.3, 5.8, 5.9 | 7.4, 7.3, 6.4 |
| | MB | 108, 102, 107 | 121, 126, 122 |
| the same with dated readings | p99, ms | 117, 114, 118 | 139, 114, 124 |
| | cores | 9.7, 9.6, 9.8 | 11.3, 10.9, 9.9 |
| | MB | 259, 264, 248 | 270, 301, 292 |
| 20 million updates a second | p99, ms | 162, 301, 74 | 161, 108, 163 |
| | cores | 13.5, 13.2, 13.3 | 13.5, 13.8, 13.3 |
| | MB | 586, 572, 510 | 590, 623, 597 |
| the storm on 150 nodes | p99, ms | 41.5, 44.0, 36.7 | 42.7, 37.5, 55.4 |
| | cores | 12.9, 11.6, 11.2 | 14.9, 11.2, 12.8 |
| | MB | 68, 68, 68 | 89, 89, 86 |

By the medians, the storm takes about a quarter more processor time on 5 nodes, and an eighth more with dated readings. Memory rose by 15 to 35 MB.
The ranges of p99 overlap in every load. The cost was not split among the fixes. Their files in [`bugs`](bugs) give the costs in availability.

On 200 nodes with four shards, two storms at once took 21.7, 21.4 and 22.0 cores on 95970fc, against 17.8, 16.9 and 18.2 on 7880328.

The host was slower than in an earlier comparison, in which the storm on 5 nodes had a p99 of 9.3 to 14.1 ms on 7880328 and took 4.3 to 4.5 cores. 937551b then had 10.7 to 15.4 ms, and 5.0 to 5.2 cores.
