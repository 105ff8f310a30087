# Parts in cells

## The problem

A billed meter was four signals and 35 KB, so 200,000 meters made a graph of 59 MB in which any edit cost 3 s. A keyed signal has to be
one signal to its users, and yet spread over all nodes. The core knew only signals: each has one cell, and routes, transfers,
quarantines and replays rest on that.

## Parts are ids, and not signals

The design review proposed to expand a keyed signal into hidden signals when the graph is assembled. That keeps the core as it is, but
every name, diff, date and price formula in the graph would then exist 1,024 times, and each default that counts signals would depend on
the number of parts.

We kept one visible signal, and gave its parts ids from `Graph::len` up. Only ownership, saved states, routes and transfers use them.
`Graph::uses` answers for a part id, so moves and replays needed few changes. Neither design was measured against the other.

The number of parts is fixed, since a saved part is a set of keys by their hash. About half the root of `expected` lets the number of
parts and the size of each grow alike.

## The cut

Three options:

1. **Give the parts to the cutter of plain graphs.** It groups by edges and cost. It would put `register` and `bill` of one part together
   only by luck, and every miss is another copy of that part's readings, which are nearly all the state. It may also put a part beside an alarm.
2. **A table from part to cell, which a balancer edits.** It balances finely. But a part that changes cells goes through a transfer, which is
   written to the disks while waves are held.
3. **Runs of parts that are only ever split.** Both halves go on from the same checkpoint, and whole cells then move between nodes as they always
   did, while waves go on.

We built the third. The keyed cut is then a function of the graph and of each space's runs, so an edit needs no search for where things were.
The price is that a cluster which shrinks keeps its many cells, as plain graphs do.

**Tiers.** Cells must form a DAG, and keys both read plain signals and feed them. So keyed signals get odd tiers and plain ones even tiers, and a cell has
one tier. That also keeps everything plain that does not rest on keys from waiting for a month's repricing.

The first idea was the earliest tier for each signal. With prices in a key space of their own, that puts `register` in tier 1 and `bill`
in tier 3, and keeps each reading twice. Moving signals as late as their readers allow does not help, since the partial side of a
`group_sum` pins `register` early. So each space in turn tries to start all its reactors in its last tier, and keeps that if it leaves fewer groups.

**How many cells.** A cell runs on one thread, and the cut does not know the nodes' cores. A space gets one cell for 4,096 keys, at least enough to reach every node, and
at most four a node. Past 64 it gets only what reaches every node, since each cell has a link to each cell that gathers. A space of groups had no such least number, and [has a smaller one now](billing-costs.md#groups). These
numbers are judgement, and have not been tuned.

| Meters | Nodes | Cells of meters | Cells of feeders | Copies of a reading |
|---|---|---|---|---|
| 2,000 | 30 | 32 | 1 | 1 |
| 1,000,000 | 5 | 20 | 1 | 1 |
| 4,000,000 | 150 | 105 | 2 | 1 |

## What a change costs

100,000 meters with five days of quarter hours and a keyed `total`, on three nodes that shared four cores of a busy machine, in a debug build. That is 70 MB of
state, and each figure is of one run.

| Change | Hold | Longest read of one key |
|---|---|---|
| a plain source is added | 4 ms | 30 ms |
| a keyed `total` is added, back-dated | 49 ms | 80 ms |
| three nodes join, and 12 cells become 24 | 3 ms | 60 ms |
| a node is killed | | 50 ms |

Each of four edits that added a keyed source grew the three disks by 4 or 5 MB together. The join wrote 1.8 GB. A new roster has all state and
history coded anew, which is the limit that `cold-pages.md` is about.

A new part is not started by the leader, as a new plain signal is. It starts empty where it runs. A migrated part does go through the leader, because a migration
that fails must refuse the edit.

## Quarantine

A quarantine reaches back to a wave that its cell has not released. Other cells of the same keyed reactor may have, so a quarantine of the whole reactor would change
values that clients have seen. It is therefore for one key, where the watchdog knows which, and else for the parts of one cell. Without a limit, a kind that hangs for every key
would hold up its cell, and so all checkpoints, for a time-out a key.

## What is left

A replay holds all that it depends on in one node, so one of all keys of a large space is refused. Cells of one tier are independent, and could be replayed one after
the other, or where they run.
