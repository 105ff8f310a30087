# Changing the roster without writing the state again

## The problem
Each step of a change waited for the floor to pass it, so all state was written again, to every node. A replacement has four steps, and a renewal took four checkpoints.
On 150 machines the dead member left after 105 s. On links of 2 Mbit/s, one renewal of 6 MB took 48 s.

## Options

| Option | Verdict |
|---|---|
| Renew faster | It still writes 150 shares for the loss of one |
| Admit a node once it has its share of the waves since the checkpoint too | Not built. Elections choose between rivals by ballot, and a stock tells no ballots. A holder of an old ballot could count as cover, and a rival then win |
| **One checkpoint from after the step, and coverage of the waves above the floor** | Chosen |

Elections need only the checkpoint, as the model `rosters` always showed. What the renewal added was the safety of older blobs. Blocks above the floor name all of those,
so [the repair of history](lazy-repair-of-history.md) can see to them. A vote still means that the state would survive any minority. In a large cluster, one lost disk mostly leaves it covered, and nothing is written.

The model `settling` has one such blob, and stocks that rot or a loss has made false. It breaks without each of three rules. The third was the one to find:
rot that nobody has noticed may be on a minority of the old members, and so on more of fewer. **A change that lowers the minority still renews,** unless its leavers are silent anyway.

A renewal is also left for version 5 and the waves that it stored, for rot above the floor, and for a refill that cannot cover the waves or gets no further.

The state now shares one weakness with the history. A wave that was sent in two codes goes unnoticed if no member is left that got both.

## Numbers
One run on 150 machines with 4 million meters, in the load. Checkpoints then took 24 to 28 s, and each step waited for one or two.

| | Before | After |
|---|---|---|
| the dead member has left, from the drain | 105 s | 68 s |
| the newcomer has joined | not noted | 99 s |

So the target of 60 s was missed, and checkpoints are all that is left of it. They have since been [made faster when awaited](checkpoints-all-at-once.md#on-real-machines).

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

Every step of a change of the members ends in the same way: a later checkpoint is saved, and the waves above its floor are covered, since they name its older blobs.
Where no refill will do, or the minority shrinks, the state is written again instead (`control/backfill/settling.rs`). Only stripes have a rule of their own.

## A repair that was never going to be made
Seed 837 stalled for good: two of five machines were replaced, and all lost power six seconds later. The roster was still joint, so the restart rule rightly waited for an operator. The fault was that the change took so long.
The same scenario failed in 12 of 60 seeds on `e07181bb`, so the bug was older than the changes that made this seed meet it.

Without the later faults the change ended after 10 s, which is the refill's patience. The leader falls back to a renewal after 1 s if no repair is due for the awaited waves. But it counted repairs of thin waves, and those are not dealt while a change waits.
Now only urgent repairs count, and those 60 seeds all pass. This cause was read from the code and the events' times. Why two waves stayed uncovered after their repair was not traced.
