# Excuses taken back

Several checks had been made to pass by excusing what they found. Each excuse got a switch, and seeds 0 to 1,200 and the regressions ran without it. The guess was that most would fail. Most were no longer needed.

| Excuse | Without it | Now |
|---|---|---|
| All sinks commit after a refused drain | [a bug](bugs/sinks-that-committed-in-turn-starved-a-drain.md) | gone |
| Any refusal of a drain as invalid | passes | its cause must be one of three, and true |
| The model's drain awaits a narrower code | the model had no such step | it takes that code, and fails without the rule `narrowing` |
| The oracle asks the graph for successions, and leaves out those of bills | seed 1007, where the oracle was wrong | `oracle/successions.rs` follows the manual, with bills |
| After one late price or removed signal, any key may be unknown, and owes no statement | passes, as do 700 keyed seeds | gone. What is left of those bugs will fail a seed that reaches it |
| A reader shows a former input's error | passes | only if its own amounts lack a price, or rest on what the oracle does not follow |
| Series under wrong clocks | a bug, in 4 of 8 seeds of a scenario made for it | gone, and so is the bug: `scenarios/regressions/series-while-the-clocks-are-back.toml` |
| Ages under wrong clocks | the oracle had no rule | judged, also [across edits](bugs/an-added-fresh-took-dates-for-wave-times.md) |
| Any refusal of an edit as too early | | only for a removed source with dated readings, or after wrong clocks under version 4 or for an edit that removes what live readings need |
| 5 s for pages, for sinks and writers | seed 363 | none, since jobs read ahead |
| Eleven time-outs of a hang, from any fault | one regression takes over eleven | from a fault of a node on which it hung |

Differing reactors are drawn beside drains again, and so are edits that must be refused. The first seeds and disks of the log's room, `KeyMap`'s clones and six seeds of groups are back, and pass.

## What stays

The brief allows neither of the last two rows. Each is an open bug, with a test in `excuses` that is expected to fail.

- **Pages.** A job blocks for one page at a time. With a cache of 1,000 bytes and round trips of 100 ms, twenty misses are the whole limit. Jobs now read ahead, and the excuse is gone.
- **Hangs.** A new runner cannot tell a slow replay from a hang, so it waits anew.

The brief is silent on these, and the manual describes them: an edit that is refused as too early (for at most 60 s after the last fault), a `window` that lacks expired updates after it is lengthened, and the operator who doubles a disk that lacks three times its share of the state.

## A second reading

**A group's explanation demands only its members' writes.** That is right: the manual promises the writes that caused the change, and no other key's did. But it found members only by the mapping at each write's date.
A dial's rise reaches back to the reading before, and a late mapping can take a key out of a group's past. So a key is now also demanded if the oracle finds that its share in the group has changed.

**The quarter hour of a first plan causes no error.** That is no excuse, since the oracle still allows just one statement. It follows from two rules of the manual: a quarter hour has the plan of its start, and use that no line covers is free.
A change from plan −1 at the same minute gives the same amount. It stays.

## What the new draws found

Invoices, latches, exchanges, scans and hanging keys found no fault of the cluster, in seeds 0 to 1,200 and 700 keyed ones. They found three of the checks:

- The latches' oracle took an interval for the reading without an end that it replaces. It is a new update, as for `count` and `fresh` (seed 866).
- A series that an edit overtakes is refused, and the driver asks again. The simulator called that a violation (seed 900000087).
- The oracle held a mapping until its end.

Seed 5489 showed a fourth. A bill whose price had read its own meters keeps its error "from then on", as the manual says. The oracle had demanded a number once an edit parted the two.

## What second readers said
Models that had written none of it judged by reading.

| Check | Verdict |
|---|---|
| Edits that are refused as too early, and disks that the operator doubles | The brief allows both. Hours of refusal remain a bug. |
| A lengthened `window` | Allowed, but only expired updates may be missing, so skipping it is too broad. It is now judged. |
| A `window` with another step, eleven time-outs for a hang, and ages after the clocks went back | Not allowed. The first hid [a bug](bugs/a-new-step-parted-a-correction-from-its-reading.md), and so did the last. The second stays as a known gap. |
| A bill that succeeds another (seed 1007) | It rightly begins at 0. That late readings from before then counted was [a bug](bugs/a-bill-of-floats-counted-only-late-readings.md), which the oracle followed. Both are gone. |
| The latch's new update (seed 866) | An excuse. A reading without an end matches any end, so the old oracle was right. It is [fixed](bugs/an-end-acknowledged-a-latch.md). |
| A scan that an edit overtakes | It may be refused only before its first page. The check now demands that. |
| `facts` accepting two refusals by their text | Too loose. It now checks their conditions. |
| A bill that was once circular may keep its error | Slightly loose, since a forgotten time counts as that too. It excuses no number. |
| A late reading under a barred price | The old tests were right, and the error is a regression. It stays, since it ended wrong bills, and has a test that is expected to fail. |
| The oracle's rule for seed 5143, and the juries' model | As strict as the promises. |

## A third reading
The engine has since been fixed for the latch, the succeeding bill, the barred price and seed 14201125, and those excuses are gone. A model that had written none of it read the checks that changed with that.

| Check | Verdict |
|---|---|
| A late reading for a total that 0.4.0 replaced is set aside | Weaker than the test that it replaces, which wanted the value or an error |
| `a_runner_that_has_left_a_hang_still_bears_witness` | Stricter, but fingerprints now decide it, so it may no longer test the witness |
| A node's own `must_states_agree` | Looser: it skips each rewound wave, and not only withheld ones |
| Unused keyed registers, unfit edits, unmapped keys, `blame.rs` and `d4700fc1` | Sound. Nothing asserts that `dated_change_refused` is still reached |

Later fixes shifted the seeds' timing, and two checks became more lenient for that. Nobody else has read those changes.
Seed 1 of the drawn upgrades has a late sink, and is now a test that is expected to fail. It was not traced, and the new late seeds may be a regression.
`.ci/determinism` expects seeds 121, 976 and 1008 to reach open bugs, as it does 459. No fix was built for those three. In 121 a sink is late while two of five nodes are away. In 976 all nodes lose power during a hang, and the election, a new time-out and the save of the fingerprints take over 2 s. In 1008 an explanation misses a change in an edit's wave.

Seed 459 has since been [mended](bugs/edits-were-refused-for-hours.md), and the oracles judge windows and ages.

## A fourth reading
Seeds 121 and 1 of the upgrades had one cause, which is fixed. In 1008 the oracle was wrong: it took a key that an edit made a float for changed, which it does not for a plain signal.
The witness test was vacuous, and its message is gone. A model that had written none of it read the checks that changed.

| Check | Verdict |
|---|---|
| The date of an edit under set-back clocks | Weaker. The oracle adopts the engine's, and checks only a loose upper bound. Before, it mostly excused a refusal. It stays, as a known gap |
| A key that goes to floats | As strict, if limited to edits. It now is |
| `must_states_agree` | Stricter than before, and looser than 0.4.0 only for states that cannot enter a checkpoint |
| The latches' oracle, the merged witness test, `edited::forgotten` | As strict |
| Windows, ages, refusals in `facts`, edits that come too early | Stricter |

Nobody else has read two later changes. The search for the planted deletion of history missed it once the seeds had shifted, and now has more load and sinks.
And `.ci/determinism` expects two late sinks. Seed 976 still fails: after a power cut, the restart, the hang's time-out and the rerun take over 2 s. Seed 954 is new since the seeds shifted: a rewinding sink replays while four of 14 nodes are gone.
