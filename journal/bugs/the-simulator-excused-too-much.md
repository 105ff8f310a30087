# The checks excused too much (partly open)

**Found by** a model's review of 0.2.0 (K35), and a second reading of the checks.

## Taken out

| Excuse | Now | What it uncovered |
|---|---|---|
| The audit of values ended at the first wave whose time no client had heard, and the run passed | A run that comes to rest fails unless every wave up to its last read is checked. Where no client was told a wave's time or graph, the audit takes it from the leader's log | 4 of 600 seeds had passed with most waves unchecked, one with all 573. Their values are right |
| Any node that was not a member just then might refuse a vouch | Only one whose disk was lost, or that has never been a member | Nothing in seeds 0 to 1,000 |
| A sink that replayed by its own choice was owed nothing | It is owed each frame within 2 s of the last | [A wait for an expired blob](a-sink-waited-for-an-expired-blob.md) |
| Only the first writer's 5 s were timed | Every writer's are. One that is refused as overload is owed only that its node acknowledges some write | Nothing in seeds 0 to 1,000. In `slow-links-overloaded`, one writer of 100 got 429 for 5 s while others were served |
| A sink was owed nothing during the first time-out of a reactor that it rests on | That second counts towards the 2 s | Nothing in those seeds. Two new ones are [open](writes-and-outputs-were-late-after-faults.md) |
| Wave time could lag for the rest of a run, once a quarter of the clocks were wrong while a node was unheard | Only if a leader is elected just then, and only until the clocks are right | Nothing in those seeds |
| Once most disks had been two fifths full, history was owed only from the leader's floor on, for the rest of the run | The floor may rise only within 5 s of that, and past a named sink only at 55% | Nothing in those seeds |
| After the loss of most disks, the audit ended at the first batch without a receipt | It takes that batch's place from the leader's log | Nothing in those seeds |
| `Books.backup` in `tests/finds/storage` tried three times | It tries once | Nothing in 20 runs |
| `checks/` dropped every wait during `restart-beside-dead`, `flurry` and `hang-reactor` | It drops those from the restart until service is back, none in a flurry, and allows sinks the 4 s of a hang | Nothing in six runs on a busy machine. The worst wait of a sink was 1.87 s, in a flurry |
| CI ran `checks/` with `--safety-only` | It also runs a release build alone, with the limits on time | Nothing |

Refusing a vouch for a lost or new disk is what the manual promises, so that much is no excuse.

## Weakened by fixes, and mended

Second readers found three checks weaker than at 6d821d9.

| What had happened | Now | Test |
|---|---|---|
| The operator committed for any sink that a refusal named, even waves that it never got | The refusal must fit the simulator's own facts. The sink commits what it has, or is dropped | `a_sink_that_seldom_commits_stops_writes_only_until_it_does`. A leader that was patched to blame a sink on empty disks failed 5 of 8 seeds |
| Service was owed only if the worst of four imagined rosters had a majority | The rosters that leaders really made decide. A node that should have joined by now still counts in all | `a_dead_node_excuses_nothing_once_no_roster_in_force_has_it`, `a_node_that_is_being_drained_is_part_of_a_majority` |
| An explanation could name an unchanged input if any dated change lay behind it | The input must have made a dated change in that wave, or be a formula of a source that had a reading in it | `a_late_reading_changes_the_past_of_a_formula_and_of_nothing_behind_a_threshold` |

A third reading found that a sink committed in the calm on the leader's word alone, and that any user's kind passed for stateless. Both are mended,
and a bill's corrected price must now be named.

A fourth found two checks still weaker than at 0.2.0.

| What had happened | Now | Test |
|---|---|---|
| An explanation could name or leave out an unchanged input with a new past | It must name it if the reader reads the dated change, and must not otherwise. The oracle tells which changes there were. Which sorts a reader reads is taken from the graph, as the engine does | `a_late_reading_is_a_cause_all_the_way_to_a_bill`, `a_late_reading_is_no_cause_for_who_reads_only_the_present_or_is_behind_a_threshold` |
| A refusal for a sink passed on any disks that were 40% full | The log and the last checkpoint must also pass 13/16 of the budget, which is 71% of a disk. A disk that has failed for lack of room may keep a quarter more free, so 51% do there | `a_sink_is_blamed_only_at_the_documented_steps` |

The first also showed that `Engine::backdated` compared a date with a stamp, which never matched. It now says what it did: any dated change counts.

The second was too strict in one case, which a sweep found in seed 43008409. It took a drain's refusal for a write's, though a drain is judged by what it would add.
A drain now has a bound of its own. Tests: the regression `drain-refused-for-a-sink`, and `a_drain_is_refused_for_a_sink_only_if_it_could_fill_the_disks`.
A second reader found the bound for drains much weaker than the one for writes: it excuses a refusal from 33% of a disk on 3 nodes, and from 11% on 10.
In seed 52001225 a write is indeed refused too early, and [the check is right](replaced-state-stops-writes-early.md).

## Taken out, and put back

A disk is doubled once the log since the checkpoint takes half of it. Without that, seeds 0 to 1,000 passed, but two regressions failed:

- `replaced-states` has the 4 MB that it speaks of only by the doubling. Its 2 MB are less than the manual asks for.
- `refill-waits-for-a-checkpoint` shows **an open bug**, in 5 of 12 seeds. Faults hold checkpoints up for some seconds, and the leader takes writes until two disks of three are full.
  Then no checkpoint has room. The status names the cause, and writes stop until an operator makes room. The leader now [keeps that room](a-sink-and-a-large-state-fill-the-disks.md), which helps unless the state outgrows the disks meanwhile.

So the doubling stays, unless a scenario says `fixed_disks`. **Test:** `scenarios/open/log-fills-the-disks.toml`.

## Left

`corrupt` still ends early if evictions would leave the rotten disks no minority. Wavefront promises nothing beyond a minority, so that is no excuse.

| Where | Excuse | Why it stays |
|---|---|---|
| simulator | A sink is owed nothing while a reactor that it rests on is given longer than the default time-out | After the loss of both runners, a slow replay must not be taken for a hang. Without the excuse, 5 of seeds 0 to 1,000 fail. The wait is held to eleven time-outs for each such reactor, counted from the last fault. A node that was deaf for 1.5 s during a hang had made it twelve. Test: `excuses::a_sink_waits_only_so_long_for_a_reactor_that_is_given_longer` |
| simulator | With ingest shards, a run that loses most disks is audited only up to its first batch without a receipt | The leader's log does not list the shards' batches. Test: `excuses::so_it_is_with_ingest_shards` |
| simulator | With dated readings, no drawn change adds a source with a short memory to a bill's price | The oracle does not know when a bill is unknown, so it would fail right answers. One trial without this, on 166 such seeds, found a wrong bill in seed 2261, [since fixed](an-undated-amount-took-a-price-from-ahead.md) |

**Test.** `.ci/determinism`. Without the leaders' log, seeds 379, 429, 437 and 577 failed the new rule.
