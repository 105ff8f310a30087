# One runner or two, and who listens to whom

## The problem
A second runner for each cell doubles the reactors' work, and if both send to both runners downstream, there are four times
the frames. Is that worth more than restarting a lone runner from a checkpoint?

## What was tried
Halvard's storm on 32 cores, three runs each, with `benchmarks/run.py CASE,runners=1` and `CASE,paired_lanes=true`.

| | one runner | two, in paired lanes | two, each to both |
|---|---|---|---|
| 150 nodes with slow links: p99, ms | 243, 255, 252 | 209, 252, 227 | 186, 197, 189 |
| cores | 4.8, 5.1, 4.7 | 6.0, 6.2, 5.8 | 7.3, 8.5, 7.4 |
| network, MB/s | 29 | 34 | 37 |
| 150 nodes, no delay: p99, ms | 26, 25, 29 | 28, 33, 34 | 29, 26, 25 |
| cores | 5.3, 5.1, 4.9 | 6.5, 6.2, 6.4 | 7.0, 7.2, 6.4 |
| 9 nodes, the busiest killed: longest wait, ms | 33, 30, 27 | not run | 10, 8, 38 |
| the busiest stopped | 586, 629, 594 | 9, 7, 9 | 8, 10, 11 |

## The choice
Two runners, each sending to both. One runner gets over a kill quickly, as the closed connection tells at once and the replay
is short. A node that only falls silent costs it the whole time-out. Over slow links, taking the first of two copies on every
hop is also worth 60 ms with no failure at all, for half as much CPU again.

Paired lanes save a fifth of the CPU over slow links and give back 20 to 55 ms. A stopped node costs them nothing, since the
other lane is whole. One stopped node in each lane should cost a time-out; that was not measured.
