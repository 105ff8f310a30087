# Nodes for the live path

## The problem

On 150 small machines, Halvard's 106 cells were spread over every node, beside the keyed cells of 4 million meters. A wave's last alarm waited for the busiest of those nodes, and for the furthest.
Each save also waited behind the syncs of bulk blobs, of which a node made six in a wave.

All figures are simulated, on one seed: 150 one-core nodes in five sites, the storm, and the alarms' wait in ms from second 4 to 12.
Bulk is 600,000 readings a second, which keeps the median core a third busy. Alarms went through a prototype of the express lane.

## Each change's gain

| Beside bulk | p50 | p99 | Bulk's p50 | Syncs of a node in a wave |
|---|---|---|---|---|
| 0.5.0's ways, without the lane | 470 | 953 | 437 | 6.2 |
| the lane alone | 132 | 299 | 292 | 6.8 |
| **all changes** | **65** | **83** | 259 | 1.0 |
| but waves are doubled | 93 | 124 | 294 | 1.0 |
| but blobs have syncs of their own | 70 | 414 | 280 | 3.1 |
| but blobs close in every wave | 66 | 91 | 212 | 1.0 |
| but keyed cells share the live nodes, at a low priority | 67 | 137 | 268 | 1.0 |
| but without the lane | 388 | 863 | 371 | 1.0 |

| The storm alone | p50 | p99 | Busy cores |
|---|---|---|---|
| 0.5.0's ways | 99 | 126 | 5.2 |
| live nodes | 87 | 113 | 4.3 |
| waves are not doubled | 67 | 83 | 8.2 |
| **both** | **59** | **73** | 6.7 |
| both, and 34 cells in place of 106 | 58 | 70 | 5.6 |
| both, and 19 cells | 58 | 70 | 5.0 |

## Nodes of their own, or a higher priority

Both are built, and `live_nodes_from` chooses. Own nodes won at p99, by 83 to 137. A priority orders a node's jobs, but not the packets that its keyed cells send and get.
The row for sharing still kept bulk off the roots, which the setting no longer does.

Own nodes cost bulk its cores, 38 of 150. That does not show at 150 nodes, because 105 keyed cells have 210 runners, so the fullest node has two either way.
On 64 nodes it did show. There the cut has a keyed cell for each node, so some nodes got three runners, and a load's p99 rose from 154 to 731 ms while one cheap alarm gained nothing. So own nodes begin at 128.

## The cut stays as it is

The plan was to cut live cells by their cost, into 10 to 20. That gains 3 to 4 ms, and a sixth to a quarter of the storm's processor time.
But a cut is fixed from estimates, and dated readings cost several times what the estimate says. A fine cut lets measurement spread the same cells over 32 nodes or over all, without an edit, and an upgraded cluster needs no new cut.

## How many nodes

At least as many as keep 400 reactors to a node. The leader adds more until the cells' measured work takes a quarter of each wave on the average live node.
New cells start from their declared costs. The number grows by a quarter each second and falls by one each minute, so that the next storm finds its nodes. A new leader reads it off the assignments.

Which nodes are live is not stored either. Those that run only live cells stay so while they are near the leader, so a leader in a neighbouring site moves no keyed cell.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

A *live* cell rests on no keys, and does more than feed keyed cells. From 128 nodes up, each node has a *purpose* (`program/plan/place/live.rs`).

| Nodes | Run |
|---|---|
| the leader and the roots | no cell |
| the *live nodes*, in the nearest zones | only live cells, with at most 400 reactors and a quarter of a core's measured work on each |
| all others | keyed cells, the cells behind them, and deduplicators |

A storm adds live nodes within seconds, and the calm gives one back each minute (`control/runners/live_nodes.rs`). At most three nodes in ten are kept from bulk work, and further live nodes run both.
A cell that gathers from over 32 others shares its node with no other such cell, nor with a deduplicator. A purpose is only a preference, so a cell that has no better place runs anywhere. A graph whose live reactors would need over half of the nodes is spread over all nodes.

From 64 to 127 nodes, live cells are placed in the same way, but other cells share all nodes with them at a low priority.

From 64 nodes up, bulk also keeps out of the way of each save. A primary closes a small blob of keyed or large batches only every 100 ms, and a blob's fragments wait for the sync of the next block.
Bulk's relays are the nodes of keyed cells, and each sender uses another. Where many cells that rest on keys feed many others, they send the frames of 100 ms together (`dataflow/fan.rs`, [why](bulk-at-scale.md)).
In 0.7.0 [the senders of a site share their relays](packets-of-bulk.md).

## Limits

- Moves are paid from the budget of 2 MB a second. An upgraded cluster with a long history takes hours to clear its live nodes of keyed cells, and shares them meanwhile.
- A keyed alarm is bulk.
- A live node may still be its group's relay. On 150 small machines under bulk, the two busiest machines were live nodes that passed on 10 MB a second of keyed frames.
  The prototype kept relays off them, in `ClusterState::groups`. That is the next thing to do.
