# Placement

## The problem
The leader seats each cell on two nodes in different zones, repairs that when nodes go, and hands work to nodes that
come. It does so between waves, so it has to be quick, and any leader must be able to carry on from the seats alone.

## The choice
One pure function from the cells, the live nodes and the present seats to the next seats.

- **Load** is a cell's cost per wave, plus 20 µs for the hand-off to its thread and 5 µs a link. The leader starts with
  some load of its own. On a large cluster that keeps the leader free and gives each hub a node to itself.
- **Empty lanes** are filled heaviest cell first: another zone, then no more than 400 reactors, then the least load,
  then the nearest to the leader. Keeping a node in one lane, and beside a cell upstream, are preferences worth less
  than one cell.
- **A move** is a seat beyond the lanes. When it has caught up it takes the lane of a draining node, or else of one in
  a shared zone, or else of the busier one. So no record of moves is kept, and a failure in the middle needs no undoing.
- **Rebalancing** moves a cell only if the taker ends up 15% and 50 µs below where the giver was, or had nothing to do.
  Each move lowers the sum of squared loads, so moves end. At most 2 + nodes / 12 are under way.

For Halvard on 150 nodes a call with nothing to do takes 16 µs, and the first call 0.9 ms. For 100 times that on 1,000
nodes they take 0.13 ms and 46 ms.

## Options tried
Halvard with two runners. [Cutting the graph](cutting-the-graph.md) explains the columns; "wave" is a model.

| option | result | as chosen |
|---|---|---|
| ignore the distance to the leader (150 nodes) | wave 163 ms | 150 ms |
| links add no load (150 nodes) | hubs share nodes: 250 links on the busiest, wave 168 ms | 149 links |
| lanes worth half a cell, and the leader an eighth of a node (9 nodes) | busiest node 1.21 times the mean | 1.03 |
| the least loaded node, whatever its zone's share (5 nodes, 3 zones) | busiest node 1.20 times the mean | 1.02 |

In the last row the two nodes left for the last cell shared a zone. Now a zone that holds half of the least loaded nodes
gets a seat first.

## What the property test found
- With three runners in two zones, a move meant to relieve one node ended by dropping a seat on an idler one, for the
  zones' sake, and was then made again for ever. A move now starts only if the seat that it will replace is the busy one.
- A draining node's live seat was dropped when its successor had caught up but its twin had not, which left one live
  runner where there had been two. The handover now waits for both.

## Heads
A head sends six or seven times what its shard takes in. Placed by load alone, 32 heads fell on 54 machines by chance, and the busiest machine sent three times the median.
Intakes are now seated first, each in the zone with the least such traffic for its size, and rebalancing leaves them alone. With shards, round trips under 10 ms count as equal,
so that hubs are not drawn to the leader's machine. On the same five machines, 100 nodes at 12 M/s sent 51 to 254 MB/s each before, and 60 to 138 after.

Nearly every machine now has a head, so losing a machine usually means losing one. At 1,000 nodes that gave p99 784 ms and a longest wait of 2.39 s.
The new runner took the empty first lane, and so was the head before it had the shard's state. Now the twin moves up, and the next run gave 257 ms and 1.14 s.
That it was a head that died is inferred, in the second run from the machine's traffic.

## Memory, disks and homes
After a restart of all, two of five nodes once got all the state. The first leader filled every lane on the nodes that had started first, and state counted only as a little more work, at 256 bytes a nanosecond.

- **Quotas.** Each node may hold its part of the state by the size of its memory, and of the pages by the size of its disk, and an eighth more. That ranks after zones and before load, and a node that is over gives cells away.
  One weight for all three would let a cheap, large cell and a costly, small one cancel out. Limits in bytes would need to know what a saved byte takes in memory, which differs by kind.
- **Homes.** The block that completes a checkpoint names the runners of large cells. A leader without a view starts from those, and for 10 s leaves a twin's lane empty for one that is late.
  Asking the nodes which pages they have would tell nothing of those that have yet to start.
  A home that had lost power at first lost its cells again, since its links had just been stalled and so looked flaky. For 10 s that is not held against it.

The property test found that preferring to relieve a node over its quota, ahead of one in a shared zone, made the move for the zones' sake again for ever.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

The graph is cut into cells, which form a DAG. The cut goes by edges, costs and state: fewest hops first, then fewest
links, then balance. Reactors share a cell only if they depend on the same users' kinds, so that a kind that hangs delays nothing else.

Each cell has two runners, in different zones. Both send to both runners of each cell downstream, so nobody waits when one dies. A cell with a user's kind has three.
A job that is likely to be brief runs on the node's own thread, unless the graph has users' code. If it takes more than a few milliseconds after all,
a new thread goes on as the node (`workers/standby.rs` in the `node` crate).

Placement goes by zones, then by each node's *quota* of state in memory and of pages on disk, and then by work (`program/plan/place`).
Nodes tell the leader what memory they have taken and left, from which it works out what each cell takes. A runner that no output needs starts only where it fits,
and a resized cluster is cut anew only once each node has room for its cells twice (`control/runners/memory.rs`).
The leader announces who runs what in a *view*. Each checkpoint also logs the *homes* of large cells, where they start again after a full stop (`control/runners/homes.rs`).
Moves of large cells for speed alone are paid from a budget of bytes, and the price includes the replay once the checkpoint is over 10 s old (`control/runners/moving.rs`). Above 32 nodes, each move costs at least 1 MB of it.
A costly cell that still has enough runners waits 3 s for a silent node, and only a few such cells are repaired at a time.
Above 32 nodes, the leader runs no large cell, and with ingest shards it runs none at all. Where a reactor may have to be quarantined, the log also names each cell's
processes before they get any share.

A runner always starts in the same way. The leader names the cell's state at the latest checkpoint, and the runner fetches what its node lacks of that, and pulls the
frames since. That one mechanism serves for:

- repair, when one or both runners are lost;
- moving a cell, by adding a runner and dropping another once it has caught up;
- a twin that fell too far behind;
- rollback, when a runner has run a wave that the next leader's log does not have.

## Limits
- A cell whose homes are both late starts elsewhere, and only one of them gets it back. A single node that restarts gets cells by the usual rules, and not those whose pages it has.
- Zones come before load. If one zone has a single node and the other has all the rest, that node runs every cell.
- Only distances to the leader are known, so the hub is not chosen for its distance to the other nodes.
- Cells move one at a time and never swap, so a node can stay about one cell plus 15% above the lightest.
