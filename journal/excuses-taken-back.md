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

## A fifth reading, for 0.6.0
A model that had written none of it read all that had changed since 0.5.0 in the oracles, the simulator, `checks`, `.ci`, `scenarios` and `tests/finds`, and each Rust test that had gone.
Of the tests in `graph` and `wavefront` that stayed but changed, it read about half.

### Made stricter
None of these found a fault of the cluster, in CI's keyed seeds or in 150 seeds of `keyed-prices-that-fail`.

| Check | It allowed | Now |
|---|---|---|
| A keyed bill whose keyed formula fails or lacks a reading | any value, once it had an amount of that time | The next good price, or an error if the failure goes by the hour. Only a formula over a `lookup` stays unjudged while it has no price. 0.5.0 did not judge a keyed `sum` that lacked a reading either |
| A retuned dial | The oracle took the engine's word for which readings had expired, so both could forget a young one | only before the horizon |
| A level's "not kept" | any key and time, if any source behind it had lost any later update | The error must name a source on which that key rested then, and the time must lie among that key's expired readings, or before an undated one |
| The rows' invariant for mappings | It skipped every key with an undated update | only those from before the source was a mapping. A row's time is still not compared after a withdrawal, a span or an undated update, since that needs pages |
| A refused price that goes by the waves (seed 447) | any changed signal as the cause | It must lie behind that price. That a replaced input changes it is true |
| A batch for a source that never comes back | The audit ended there (seed 700003838) | It must be refused, and the values are judged as if it were in no wave |
| A storm that is far too large | any lateness, and the run ended before its last checks | It runs to its end. No output may be late. One writer still waits over 5 s |
| `eviction-meets-a-damaged-minority` | With 2.01 s the damage ended before the eviction, in three seeds of three, and the test still passed | 2.16 s is right. The test now demands the eviction |

### What CI's seeds meet
Each run now counts whether it had formulas and models, saved a name, took a run by slots, and set nodes apart for the live path. `.ci/determinism` fails if fewer than ten seeds reach one of those, a level's series or a loan.

Seeds 0 to 1,200 have no formulas. They turn live nodes on in 114 clusters, but hardly any is large enough to spare a node. So CI also runs 200 seeds with formulas, and 40 of a new range with 12 more nodes, all of which set some apart.
The patch that draws formulas in all seeds would change the workloads of a quarter of them, and is not applied. Its late seeds 837 and 904 were not traced.

**One of the 200 fails, and CI expects that.** In 500000168 the smallest disk fills while a named sink is behind, and its node is still no replica after 60 s. That fits a listed bug, and needs no formula:
0.5.0 fails in the same way in one of 12 seeds of that scenario without them. It was not fixed. That run's values are all checked first.

### As strict, or asked for

| Check | Verdict |
|---|---|
| A backup that is begun again in `crash_in_a_checkpoint…` | As strict. Only "connection refused" within 2 s of the script's own kill of all nodes counts, and the backup must then succeed |
| The planted `OldBlobsNotRenewed` | As strict. The audit of the disks finds it before the loss, and no sound seed fails that audit |
| Four `keys::lapsed` tests | Stricter. Two were expected to fail, and all name exactly what is listed. The source now sets the whole reading aside: "refuse at the door" |
| The throttle's tests | They follow a new rule, by which a refusal takes one off and a round trip at most half. Each former bound is kept, for a burst |
| Null counts of an invoice | Only where the manual has them, or where both would be 0. The counts are new |
| "Unknown" after a failing formula, in a plain bill | Exact: only while an amount lacks a price for good |
| A young interval that is set aside | Only if it overlaps an expired one that counts, as the manual says |
| `checks/promises` above nine nodes | History is to be repaired "lazily, by coverage". The next fault comes sooner, and the check now waits for `can_lose` |
| 600 ms in `leader-lost-in-the-storm` | That is the target. The first writer's longest wait is 499 ms |
| 409 `already_saved` for a batch whose type has left | 0.5.0 failed that find. The design asks for no receipt, only for an answer that is not false |
| Seed 19 of `large-state-on-a-slow-link` | A miss, but 0.5.0 had that scenario open for an easier seed. The node votes again after 51 s, behind two checkpoints of 20 s each, and is no replica after 60 |
| One lent writer in `alarms-beside-churn` | With 16 demanded it fails, since two are lent. Its loaders send two batches a second, and bulk begins at three. So it shows the alarms' wait beside a load that mostly stays with the leader |
| The refills' tests, a minority's return, the recut history | Stricter, and the former scenario is kept |

### Weaker than on 0.5.0
- **Five finds in `operator/`** demanded the right number after an upgrade through 0.4.0, and got it. They now demand a refusal or a listed entry, as "one mark ends all the rows about what older releases did not record" asks. No number is wrong, but late prices that 0.5.0 counted are set aside.
- **The simulated operator may give an edit up,** if it is refused with a date and without. The oracle confirms the second refusal, but not the first, and the later edits of that run are not made. 0.5.0 put such edits off.
- **Behind a divided group, the oracle accepts either of two roundings** of an undated amount under set-back clocks, since [the log does not tell its order](edits-under-set-back-clocks.md#rounding-behind-a-group). It chooses for each reactor, key and wave, so it would miss a value that flips between them.
- **The oracle takes the leader's doubt about the clocks from the log.** Too great a doubt would only hold a reading that should be set aside.
- **`withdrawn_hour_undoes_a_correction`** has lost `--resent`, which CI never ran, and lets a reading of the repeated hour be missing without being listed. It has that variant again, and wants each reading counted or listed.
- **`price_that_hung_under_version_4…` is gone,** since no program speaks that version. It was expected to fail, and the bug is listed.

### Seed 976
It is excused as on 0.5.0, but now goes on to the checks of safety. All six nodes lose power while a reactor hangs, with three links broken and delays of up to 50 ms. The wave is 140 ms late.

| From the restart | ms |
|---|---|
| The election, which needs all nodes and so waits for detours | 560 |
| Two runners hang again, and time out | 1,080 |
| The third, which began later, times out too | 240 |
| The quarantine and the rerun | 260 |

Not waiting for the third would be enough. But a copy that gets past the wave is the only proof that the machines were slow and not the reactor, so that would trade a late value for a needless error. It was not tried.
