# One coded log over all nodes

## The problem
An acknowledged update must survive the loss of any minority of *all* nodes, disks included. The starting design had
two protocols for this: Raft on five replicas, and a vault with its own sealing and recovery for when those five are
gone. Each needed its own answer to rolled-back disks, and the second would run so rarely that it would be the least
tested. Since nothing may leave the cluster before the vault has it, Raft's commit only served to start the cells early.

## The choice
One protocol: Raft's shape (a leader, terms, pre-vote, joint rosters), with every node a voter and entries erasure-coded.
Cells start even earlier than a Raft commit: as soon as the wave is numbered. N is the roster's size, f = (N−1)/2.

**Blocks.** The leader numbers block *w* and tags it with its term (the *origin*) and its parent's origin. It sends each node a
piece, any *k* of which rebuild the block; five *keepers* get the whole block. A node syncs a piece together with the term in which it
came (its *ballot*) unless it has promised a higher term, and never overwrites one. A block is saved once max(k + f, N − f) nodes
whose acknowledgements count have synced one encoding of it, and all blocks before it are saved. Checkpoints travel in blocks.

**Elections.** Terms are unique. A candidate first probes (pre-vote) and notes each node's *incarnation*, a random number drawn at each
start. Then it asks for promises. A promise carries the node's roster and its pieces since its last checkpoint. The candidate uses the
newest roster of any promise. A node is *suspect* unless that roster lists its incarnation as a voter. The promises suffice when
silent + max(min(f, suspects), known damaged) ≤ f: a majority that never restarted, or everyone. For each wave in turn the
new leader takes, of the blocks that it can decode and that follow from the one before, that with the highest ballot, and stops at the first wave
with none. It saves again, under its own term, those not known to be saved.

**Rosters** are not log entries. They are ordered by (term, count), a new leader stamps the roster with its own term, and a node syncs the
roster before it acknowledges a block sent under it. One rule settles every change: it is complete once a checkpoint of a later wave is saved.
- A restarted node is first listed as *returning* with its new incarnation: neither its votes nor its acknowledgements count, and
  promises of its old incarnation are void. After the checkpoint it is a voter. It needs no repair, as no block still needed relied on it.
- Where an election needed everyone, suspects become *witnesses*: their acknowledgements count at once, and their votes after the checkpoint. Only
  promises from the incarnations that the probe saw count for this.
- Joining and leaving go through a joint roster, in which blocks and elections must satisfy both the old and the new members.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md).

A read that fails is not answered, so that no history is given up because of it. If the device keeps failing, the segment is refilled after 10 s, and counts as lost after 10 minutes.
