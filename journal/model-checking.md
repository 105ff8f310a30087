# Model checking the log

## The problem
The log protocol ([one-log-over-all-nodes.md](one-log-over-all-nodes.md)) is new where it matters most: it trusts no
restarted disk, yet lets a whole cluster restart. Its worst cases take 10 to 30 steps in one exact order, which random
simulation is unlikely to draw. `crates/model` searches every order, within small bounds, with stateright. The claim
checked is that no later leader loses or replaces a saved block.

## Two models
- **recovery** has erasure-coded pieces, several encodings, ballots, parent links and disks erased unnoticed, under one roster.
- **rosters** has whole blocks, promises gathered one at a time by rival candidates, incarnations, standings, wiped and
  rolled-back disks, and joint rosters. Harmed disks that are not yet voters again are a minority, unless all of them
  know of the harm, in which case any number may be lost.

`cargo test -p wavefront-model` runs 12 searches that must pass, 15 that must fail for want of a rule, and three scripted
stories. That took 9 s on two cores. The passing searches must also reach named situations, such as "witnesses save a block". Larger
bounds run on request, as in `cargo run --release -p wavefront-model -- rosters --restarts 3`; `--help` lists them, and
`--without RULE` prints the steps that lose a block.

## Holes in the first design
We found these by argument, before the code was written. The model then reproduced all but the last two.

| Hole | Fix | Shown by `--without` |
|---|---|---|
| A candidate that has not yet promised to itself takes part in a rival's election by everyone, then wins with a promise that a wiped node has forgotten. | It promises to itself before it asks anyone else. | `own-promise-first` (3 nodes) |
| The same, by a joiner whom the rival does not know of. | A candidate belongs to both halves of a joint roster. | `candidate-in-both-halves` (4 nodes, scripted) |
| Three of five nodes in turn promise, lose their disks and are readmitted. Their old promises make up "everyone". Incarnations are random, so the candidate cannot tell which is older. | Such an election fails if a promise has a newer roster than the probe saw. | `probed-roster` (5 nodes, scripted) |
| Two of three nodes are wiped. One restarts again and now looks merely restarted. | The mark of damage is on disk until the node is a voter. | `lasting-damage` (3 nodes) |
| A node is made a voter, but no survivor knows that the checkpoint was saved. Recovery starts before it and finds a gap. | A roster is synced together with the checkpoint that it rests on. | not modelled |
| A rolled-back leader draws its old term again, and pieces of two blocks mix. | Terms have a random part. | not modelled |

One limit has no full fix. Rolled-back disks must be a minority of every roster that they can be rolled back *to*. If a
cluster grew from one node to three and that node returns to its first day, it elects itself alone
(`minority-of-past-rosters`). The simulator later drew just that; [bugs-found.md](bugs-found.md) has what limits the harm.

The tests also show that the design's other rules are needed: `suspects` (when a block may be called absent),
`sealing`, `coded-quorum`, `one-encoding`, `ballots`, `parents`, `returning`, `checkpoint`, `joint` and `probed-incarnations` (scripted).

## Larger searches, all safe
Three nodes for rosters and five for recovery, unless the options say otherwise.

| Options | States |
|---|---|
| `recovery -k 1,2 --restarts 2` | 8,032,711 |
| `recovery -k 2 --elections 3 --restarts 3` | 1,591,524 |
| `recovery -k 2 --waves 2 --restarts 1` | 4,251,660 |
| `rosters --restarts 3 --changes 2` | 1,754,064 |
| `rosters --restarts 2 --changes 4 --disks wiped` | 1,670,076 |
| `rosters --restarts 3 --elections 2 --changes 0` | 1,755,804 |
| `rosters --restarts 2 --elections 2 --changes 1` | 5,624,895 |
| `rosters --restarts 1 --elections 2 --changes 2` | 3,297,453 |
| `rosters --restarts 3 --elections 2 --changes 1 --disks wiped` | 7,662,765 |
| `rosters --restarts 1 --targets 123` | 1,551,494 |
| `rosters --restarts 2 --elections 2 --changes 2 --disks rolled-back` | 7,565,202 |
| `rosters --restarts 0 --targets 0123,01 --changes 4` | 3,062,153 |

## What made it small
The first rosters model did not finish two restarts and two changes in 15 s. It now takes 330,304 states and a second.
Messages were never state: whatever was sent may arrive at any time. Beyond that, the last leader sends nothing, copies
of a block that count for nothing are left out, and, the largest gain, a roster that comes without its block is delivered
only at the moment of a promise.

## What it does not show
- It checks the design, not the code, and safety, not progress. The simulator runs the code.
- Coding and changing rosters are checked apart. In the rosters model every block is a checkpoint and all pending
  changes settle at once, so checkpoints that span blocks and the trimming of old blocks are not checked.
- The three scripted holes lie beyond every search above, and others may lie there too.
- That a joint roster which needs everyone in one half needs everyone in both is assumed. We know no loss without it below seven nodes.
- An operator who vouches for a disk is outside the model.
