# Cutting the graph

## The problem
Cells must form a DAG, and every level of it is a network hop. The cut aims at few hops, then few links, then balance,
from edges and cost hints alone. Left to itself that puts Halvard on one node, so the spread is a constraint: on 150
nodes, at least 100 host reactors with one runner, 135 with two, and none more than 400. Ordinary graph partitioners
ignore the direction of edges, and so count neither cycles nor hops.

## The choice
Build the levels (*stages*) directly, and only then form cells.

1. A stage starts with the reactors whose inputs are all in earlier stages, and takes in their readers while the
   connected *groups* stay under a cap. Merges on the longest path go first. Readers that only extend a group join it
   all together or not at all. Reactors that share sources are grouped too.
2. This runs for a ladder of caps, and the smallest cap that gives the fewest stages wins. If even the largest gives
   more than 6 stages (up to 24 for costly reactors), it is raised.
3. A reactor that reads only sources moves to the group that needs it, if that group gets those sources anyway.
4. Each stage's groups are packed into cells of even cost, by the neighbours that they share. A thin stage stays whole.
   If cells average more than 8 links, or sources more than 3 cells, the packing is done again with fewer cells.

Halvard comes out as substations, a hub (regions, shortfalls, the price), tariffs and bills, and a last thin cell.

## Figures
From `cargo run --release -p wavefront-core --example plan`, with two runners. A link is one node sending another the
frames of one level. "Wave" is a model, not a measurement: the time from the leader to a sink of every cell, over links
of 1 to 50 ms, when work takes no time. It is one draw of the delays, so differences under about 10 ms mean little.
Meshes have three random inputs a reactor; in the deep one they come from the previous 100 signals.

| graph | nodes | cells by level | nodes used | most reactors on a node | links | links a node, median / most | wave | cut takes |
|---|---|---|---|---|---|---|---|---|
| Halvard | 5 | 5, 1, 5, 1 | 5 | 2,568 | 24 | 9 / 12 | 137 ms | 3 ms |
| Halvard | 9 | 9, 1, 9, 1 | 9 | 1,542 | 48 | 6 / 20 | 127 ms | 3 ms |
| Halvard | 150 | 62, 1, 42, 1 | 149 | 288 | 466 | 4 / 149 | 150 ms | 3 ms |
| the same, scrambled | 150 | 62, 1, 42, 1 | 149 | 288 | 466 | 4 / 149 | 150 ms | 4 ms |
| the same, one runner | 150 | 62, 1, 42, 1 | 106 | 288 | 147 | 1 / 105 | 194 ms | 3 ms |
| Halvard × 100 | 1,000 | 418, 19, 276, 1 | 999 | 1,596 | 7,356 | 8 / 1,309 | 166 ms | 1.0 s |
| chain of 500 | 150 | 1, 1, 1 | 6 | 167 | 8 | 0 / 4 | 67 ms | 0.1 ms |
| mesh of 6,000 | 150 | 7, 8, 2 | 34 | 390 | 340 | 0 / 30 | 106 ms | 29 ms |
| deep mesh of 6,000 | 150 | 2, 3, 3, 1, 2 | 22 | 1,220 | 44 | 0 / 8 | 113 ms | 3 ms |
| 256 costly digests and their sum | 9 | 36, 1 | 9 | 68 | 16 | 2 / 9 | 67 ms | 0.2 ms |
| chain of 200 costly digests | 9 | 20 in a row | 9 | 50 | 65 | 14 / 16 | 276 ms | 0.1 ms |
| mesh of 20 | 5 | 2, 4 | 5 | 12 | 16 | 7 / 7 | 98 ms | 0.04 ms |

## Options tried
Each row changes one thing. Halvard on 150 nodes with two runners, unless it says otherwise.

| option | result | as chosen |
|---|---|---|
| only the largest cap, no ladder | 32 cells on 64 nodes, 164 links, wave 126 ms: quicker, but not spread | 149 nodes |
| readers join a group one at a time | the hub fills up with tariffs: 380 reactors; on 5 nodes 36 links | 288; 24 |
| no grouping by shared sources | each source goes to 2.38 cells | 2.00 |
| no step 3 | `rolling` links every substation to its bills: 728 links | 466 |
| thin stages split like the others | two hubs, 656 links | 466 |
| packing by size alone (Halvard × 10, 1,000 nodes) | 7,724 links | 6,324 |
| 72 cells | 396 links and 144 nodes, but only 72 nodes with one runner | 466 links |
| 181 cells | 830 links, 273 on the hub | 466, 149 |
| no bound on links (mesh of 6,000) | 149 nodes, 6,038 links, 72 on the median node, wave 135 ms | 34 nodes, 340 links |
| no bound on copies (8 reactors on the same 50,000 sources, 16 nodes) | each source goes to 8 cells | 3 |
| no bound on stages (deep mesh) | 15 levels, wave 269 ms | 5 levels, 113 ms |

## What it does not do
- **Fewer than four levels for Halvard.** The price needs all 1,000 feeder loads, every bill needs the price, and the
  revenue needs every bill. Three levels need a cell with a large part of all tariffs or bills. The cut finds that on up
  to four nodes, where a cell may be so large, and on grids of a third the size, at a cost in balance.
- **32 links on the hub.** Every node that hosts a substation or a bill talks to the hub, so with 135 such nodes the hub
  has at least 135 links. A tree of cells could shrink the fan-in for one more hop, but not the price's fan-out, since
  a reactor lives in one cell. That takes relays, or paired lanes.
- **Spread a cheap chain or mesh over a large cluster.** More cells would add hops or links and relieve nobody.
