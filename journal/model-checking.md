# Model checking the log

## The problem
The log protocol ([one-log-over-all-nodes.md](one-log-over-all-nodes.md), [anchors-and-the-restart-rule.md](anchors-and-the-restart-rule.md))
is new where it matters most: disks may go back in time, yet a whole cluster may restart. Its worst cases take 10 to 30 steps
in one exact order, which random simulation is unlikely to draw. `crates/model` searches every order, within small bounds, with
stateright. The claim checked is that no later leader loses or replaces a saved block.

The first model passed, and the release still forked. That model had no vouching, kept its own copy of the quorum rules, and
assumed more of the disks than the guarantees did: that lost ones are a minority of *every* roster, past ones too. That assumed
the fork away.

## What is modelled
- **recovery** has erasure-coded pieces, several encodings, ballots, parent links and disks erased unnoticed, under one roster.
- **rosters** has whole blocks, rival candidates that gather promises one at a time, the three mandates, the fence, vouches,
  standings, joint rosters that are finished or called off, chains, and the anchors.

Both count with the node's code: `rules::{mandate, holders_needed, minority, old_images_max, has_lost_change}`, `Chain` and `Era`.
A roster, fence or block that was sent may reach any run of any node at any time, twice, or never. A promise may be counted any
time later. With `--relayed`, eras filter no message, as if it had come by way of a third node.

| `--fates` | folder | anchor in memory | anchor on disk | the node is |
|---|---|---|---|---|
| `killed` | kept | kept | kept | verified |
| `power-cut` | kept | lost | kept | unverified |
| `old-copy` | old | kept | kept | damaged |
| `old-copy-after-cut` | old | lost | kept | damaged if the sides have changed since; else it *escapes* |
| `old-image` | old | lost | old | unverified: it *escapes* |
| `wiped` | empty | lost | kept | damaged |
| `replaced` | empty | lost | lost | damaged |

**The assumption** (`harm_is_fair`). A disk is lost until its node has synced a roster in which it is a voter. While no copy has
escaped, any number may be lost. Otherwise:
- lost disks are a minority of the roster in force, and of later ones that were sent;
- escaped copies, with disks that lost their anchors, are a minority of the roster in the copy and of each since;
- at most r of the members of any of these have escaped.

In a joint roster this is asked only of the old side, so the weaker rule for the new side is put to the test. With `--strays`
nothing is assumed. The log then forks, and the claim is that no node gives up a settled change of the sides.

## What it found
**A wiped node that missed only the last roster let the log fork, with all the new rules in.** Three grow to five while n2 is
cut off. n1 syncs the joint roster and is wiped before the next. n0 goes back to an old image. That is two of five lost, and one of
three escaped. n1's anchors are only one era ahead, so it answers n2, and the three elect a second leader: 16 steps.

We saw it while writing the assumption down, and the model confirmed it. On the real node it failed 29 of 60 seeds of
`scenarios/regressions/wiped-after-the-joint-roster.toml`. The inequality caps unnoticed losses at f − damaged, which holds only
for the roster in force. Now a damaged node whose anchors name a later roster with other sides counts as silent. Refusing every
earlier era instead would cut it off for good after a joint roster that was abandoned.

**That fix had a gap.** It compares versions, but the anchor on disk was written only when the era changed, and a damaged node's
anchors followed its folder back within an era. If a joint roster is passed over by one leader and taken up by the next, the
roster of the term in between then looks later. That takes three elections, so it is a scripted story, and the simulator has no
scenario for it. The anchor on disk is now written with each version of a joint roster. Writing it with every roster would add a
sync to each failover, and a roster that is not joint needs no version: it outgrows all that it must rule out.

**"A minority of the roster in the copy" is not enough.** Five shrink to three and grow back. Two of the three go back to images
from the first five, and the third, who missed the growth, hands them the roster of three. No rule can notice that, so the
assumption now says "and of each since". The search took 8 million states; the test plays the story.

Nothing was found against the fence, the weaker rule for a new side, calling off, or replacing a member in one change.

## Each rule is needed
Every row is a test: the search is safe with the rule, and finds a loss `--without` it.

| `rosters` with | states | loses a block without |
|---|---|---|
| `--targets 01234 --calm 2 --fates old-image,wiped` | 1,061,417 | `ties` (the release's fork), `lost-change` |
| `--members 01234 --elections 2 --changes 0 --vouching --fates power-cut,old-image` | 2,204,848 | `fence` (the release's vouch) |
| the same with `--old-images 1` and no vouching | 1,027,849 | `fence` |
| `--members 01234 --changes 0 --old-images 1 --restarts 3` | 70,396 | `few-old-images`: two escape where r is 1 |
| `--members 0 --targets 012 --relayed` and all fates | 216,268 | `memory-anchor`, `disk-anchor` |
| `--members 0 --targets 012,03 --calm 2 --changes 4 --restarts 1 --fates old-image --strays` | 950,162 | `chain`: forks merge |
| the defaults: 3 nodes, 1 election, 2 restarts, 2 changes, fates `power-cut,old-image,wiped` | 48,676 | `suspects`, `returning`, `checkpoint` |
| `--elections 2 --changes 0` | 62,579 | `own-promise-first`, `probed-runs` |
| `--restarts 3 --changes 1 --fates power-cut,wiped` | 47,149 | `lasting-damage` |
| `--restarts 0 --targets 234` | 12,917 | `joint`, `checkpoint` |

The release's vouch shows as a rival that wins with a forgotten promise and lacks a saved block. On real nodes, that is what left
a log that nobody could lead. The recovery model needs `suspects`, `sealing`, `coded-quorum`, `one-encoding`, `ballots` and `parents`.
Safe searches must also reach named situations, such as "witnesses save a block behind a fence".

`cargo test -p wavefront-model` took 30 s on two threads. Larger bounds run on request, as in
`cargo run --release -p wavefront-model -- rosters --restarts 3`, and `--help` lists them.

## Holes in the first design
We found these by argument, before the code was written. The model then reproduced all but the last two.

| Hole | Fix | Shown by `--without` |
|---|---|---|
| A candidate that has not yet promised to itself takes part in a rival's election by everyone, then wins with a promise that a wiped node has forgotten. | It promises to itself before it asks anyone else. | `own-promise-first` (3 nodes) |
| The same, by a joiner whom the rival does not know of. | A candidate is on both sides of a joint roster. | `candidate-on-both-sides` (4 nodes, scripted) |
| Three of five nodes in turn promise, lose their disks and are readmitted. Their old promises make up "everyone". Incarnations are random, so the candidate cannot tell which is older. | Such an election fails if a promise has a newer roster than the probe saw. | `probed-roster` (5 nodes, scripted) |
| Two of three nodes are wiped. One restarts again and now looks merely restarted. | The mark of damage is on disk until the node is a voter. | `lasting-damage` (3 nodes) |
| A node is made a voter, but no survivor knows that the checkpoint was saved. Recovery starts before it and finds a gap. | A roster is synced together with the checkpoint that it rests on. | not modelled |
| A rolled-back leader draws its old term again, and pieces of two blocks mix. | Terms have a random part. | not modelled |

## Larger searches, all safe
| Options | States |
|---|---|
| `recovery -k 1,2 --restarts 2` | 8,032,711 |
| `recovery -k 2 --elections 3 --restarts 3` | 1,591,524 |
| `recovery -k 2 --waves 2 --restarts 1` | 4,251,660 |
| `rosters --members 01234 --elections 2 --changes 0 --vouching --old-images 1` | 3,975,457 |
| `rosters --elections 2 --vouching` | 4,687,414 |
| `rosters --changes 0 --elections 3 --vouching` | 4,416,925 |
| `rosters --restarts 3 --vouching`, all fates but `killed` | 1,127,713 |
| `rosters --restarts 4 --changes 4 --fates old-image` | 1,394,450 |
| `rosters --targets 01234 --calm 2 --relayed` | 1,807,120 |
| `rosters --targets 01234 --calm 2 --fates old-copy,old-copy-after-cut,replaced` | 1,710,527 |
| `rosters --targets 013 --calm 1 --vouching` | 2,971,025 |
| `rosters --members 0123 --targets 012 --calm 1 --changes 3 --vouching` | 10,396,312 |
| `rosters --members 0123 --targets 012 --calm 1 --elections 2 --restarts 1` | 7,557,882 |
| `rosters --members 01234 --targets 0123 --calm 2 --restarts 3 --fates old-image,wiped` | 4,147,891 |
| `rosters --members 0 --targets 012,03 --calm 2 --changes 5 --restarts 1 --fates old-image --strays` | 5,144,158 |

Two were stopped after two minutes, with nothing found: four nodes with three elections and vouching, and five nodes with three
restarts and two changes.

## What made it small
Messages were never state. The last leader sends nothing, copies of a block that count for nothing are left out, and a roster
that comes without its block is delivered only when a candidate counts. An operator gives every vouch that is true, so vouching
is no choice.

The fence matters only from five nodes on, with two rivals. That came within reach by hashing each node's part of a state apart
and sorting the hashes, so that states which differ only in the nodes' numbers are one. Unlike stateright's own symmetry, this works
breadth first, and the steps that it prints keep their numbers. Dropping bids that end with nothing sent, leaders with nothing left to
send and restarts at the very end took one such search from 2,349,346 states to 1,027,849. Growing from three to five still did not
finish in 20 s, so `--calm` holds faults and campaigns back until some changes are sent. That one is a bound, not an equivalence.

## What it does not show
- Apart from the counting rules it checks the design, not the code, and safety, not progress. The simulator runs the code.
- An anchor's verdict is a table. Seals, torn appends, flipped bits and the order "sync, anchor, answer" are left to the simulator.
- There are at most five nodes, where r is f by default, so a lower r is set by hand. An even roster is searched only at two and four.
- A leader that inherits witnesses from behind a fence, with a rival still unheard, takes five nodes and three elections. That is beyond
  every search. So is a fence raised during a change of members among five.
- Promises that come after a fence is raised, and a second promise of one node to one candidate, are left out.
- Founding, restoring, false vouches, a fork's halting and chains of more than 256 links are left out. Learners exist from the start.
- Coding and changing rosters are checked apart. In the rosters model every block is a checkpoint, so checkpoints that span blocks
  and the trimming of old blocks are not checked.
- Four stories lie beyond the searches that the tests run, and others may lie there too.
