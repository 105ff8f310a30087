# An oracle for keys

**Problem.** Keyed signals ran on real clusters, but no drawn seed had one. Their tests compared the engine with itself, cut apart or with plain signals.

**What was chosen.** One engine with all parts supplies the values, and `crates/workload/src/oracle/keyed/` judges each key of each signal in every wave.
It shares the plain oracle's facts: readings as revised, dials, and the dates of edits. Mappings, lookups, groups and missing prices were written from the contract.
Frames, reads and explanations must then equal the judged values, and series are worked out from the facts again.

| Option | Why not |
|---|---|
| The plain oracle on a graph with a signal for each key | A `lookup` can be faked with a `min`, but no plain wiring gives an amount to the group of its date. New keys would be edits, with dates. It serves only for kinds with a state, such as `window` and users' kinds |
| Everything from scratch in every wave | Not built. A key's sums are kept until a fact behind them changes, and then made anew from all its readings |
| Differences, as the plain oracle has | That is how the engine works, so both could be wrong alike |
| Skipping simulated time, to let days pass | Every check of time would have to know. A jump of all clocks was a fault already |

**Cost.** The first version took 2.4 s a seed in a debug build, of which 72% was the oracle, and a plain seed took 1.0 s. It now takes 0.8 s. These are processor times on a busy machine.
Keeping only the present period of a `so_far` gained nothing that showed. The gain came from a bug of the traffic: it took most mappings for dials, and so made hundreds of groups.
All but three of the first hundred seeds had passed like that.

**What it found.**
- A key that had only a mapping moved the amounts of a plain input between groups. A pull did not ask whether the key exists.
- A keyed source forgot its undated updates when an edit made it a price, so the bill took an older reading.
- A plan that was added to a `lookup` with a date priced the amounts before that date.
- The series of a `linear` that divides a group gave each of the group's kept sums to one step, where it owed an error.
- The series of a plain reader of all keys left out the amounts that had no price, and showed no error.
- An amount without a price made an error of a reader behind a `sum`, though that reader was wired only after the amount's time.

**Planted bugs.** Each was put into the keyed code for one sweep of 20 keyed seeds.

| Bug | Seeds that failed | Found by |
|---|---|---|
| A back-dated mapping moves no amounts to the group of none | 3 | a group's value |
| A restored `sum` source has lost its sums | 12 | twins that saved different states |
| Readings expire a day early | 14 | a young reading that was set aside |
| A key wakes 500 ms late | 11 | the plain reactor for that key |

The first three counts include one seed that failed for the series of a `linear`.

**Where the oracle gave way.** A group takes an undated amount by the last mapping of its millisecond, even one of a later wave. A plain `close` of a sum of all keys
waits while any amount has no price. Without keys, the age of a `sum`'s increments depends on their order, so the `fresh` kinds are not compared there.
While the clocks are behind, a series takes an undated amount by its wave's time, and puts it into its first step.

**Left open.** A mapping's source judges old readings by time alone. So it sets aside an old mapping of a key that had no amounts, which the contract does not allow. It also takes
the first mapping of a key whose amounts have expired, and that key's bill and groups are then unknown for good. The oracle allows both. To mend them, every engine that holds a part
of a mapping must hold that part of the meters' sources, and ask whether the key has lost a reading.
