# Watching a cluster from any one node

**Problem.** The page must show the cluster's latency on every node, stay usable with 46,000 signals, and cost nothing
while nobody looks. But clients send their writes to the leader, so most nodes have no latency of their own to show: at
150 nodes under a day's traffic, the node whose page was open took no update at all.

## Latency

| Option | Verdict |
|---|---|
| each node's own write histogram | empty on most nodes. Kept as a second line, and for Prometheus, which sums over nodes |
| the leader's figures, sent with each beat | not built. It adds bytes to every wave, and runners' reports ride on acknowledgements, so an idle cluster would seem up to 200 ms behind |
| the browser's clock against a frame's `time_ms` | not built. Wave time may be a second off the clocks, and the latency is 2 ms |
| timing a fresh read of one signal from each cell | chosen. It takes an update's path and needs nothing from the core |

The probe showed 10 to 28 ms at 150 nodes while the benchmark measured p50 17 ms and p99 31 ms. It is one sample every half
second, so it can miss a short stall, and it cannot see a wait inside a writer.

## Polling

A subscription would bring the browser a frame a wave, about 1,000 a second in the demo's storm, and a list of all alarms
by name outgrows a URL. Polling routes with bounded answers avoids both. The price: each fresh read makes a wave, so one open page
took 150 idle nodes from 0.44 to 0.73 cores in all.

## Metrics

They are taken in one place, from the core's inputs and outputs, with times that the driver has already read. Gauges are
made from the status during a scrape. Before and after, on 12 cores of a shared machine:

| | without | with |
|---|---|---|
| 5 nodes, 9 s of storm, CPU seconds of all nodes, three runs | 48.4, 53.6, 52.3 | 53.3, 51.3, 46.4 |
| the same, p50 in ms | 1.48, 1.79, 1.71 | 1.82, 1.70, 1.37 |
| the same, p99 in ms | 3.7, 3.9, 4.3 | 4.1, 4.6, 4.8 |
| 150 idle nodes, cores in all | 0.40 | 0.40 |
| the same, mean MB a node | 21.0 | 21.4 |

## A wrong first answer

`status` used to call every other node "down" when it had no leader to ask, and to say that 0 more could be lost. Those
were not facts. The page and the command now say "unknown", and the cluster's gauges are left out.
