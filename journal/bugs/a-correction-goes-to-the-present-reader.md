# After a meter was moved, a correction went to the wrong bill

**Found by** a model tester of changes. **Fixed,** but for the cases under "Still open".

**How it showed.** A reading of 1,000 was billed to a. The meter moved to b, and the reading was corrected to 100. The bills were 2,000 and −1,800, for 200 and 0.
A `total` that was added later went negative in the same way.

**Cause.** A change went to a source's present readers, and nothing knew who had counted a reading.

**Fix.** An edit notes a *tenure* in the graph for each source, `register` or `energy` that joins or leaves a reactor's list. The cut, the routes and replays treat it as an edge.
The reactor's state has the newest date at each such change, and the source notes the readings that came out of that order. So it knows how often it counted each. Tallies stay as they were:
the reactor gets *amends* beside them, which give it a correction or take one back. The oracle has a model of its own.

**Cost.** A former input is sent to the reactor's cell until either is removed or replaced. Late readings of such a source take the engine's slower way. For a minute after
a `register` has moved, its readers note each increment, and they look at each for good. A correction costs a step for each reactor with a tenure. Graphs and states of format 3 may have a new part.

**What the first fix broke.** A model tester of the fixes found these, and each has its script in `tests/finds/changes`.

| Script | Cause | Fix |
|---|---|---|
| `corrected_dial_bills_the_new_customer`, `split_energy_moves_to_the_new_bill` | An increment that had been 0, or the later half of one, passed for new. The oracle had the same rule | An increment that is dated before a handover is the old reader's |
| `late_readings_stall_added_readers` | Each of 2,000 added bills noted each late reading | The source notes it once |
| `what_if_of_the_same_graph_differs` | The other graph lost the times from before the move, or the register's place ahead of its former reader | It keeps the first, and is made by an edit of the real one |

**Third fix: registers.** A `register` or `energy` dropped a meter's samples with its input, and showed an error for their correction. If the meter came back, corrections of its first stay were
left out without a word, and one that was added later took a correction for a new reading. Now each *stay* of an input keeps its samples, and gets every change of the source. The next stay has the last
eight as foreign samples, whose increments it does not count. Both follow the changes of what they share. This costs a run for each wave with a reading of a former input, and the
samples until the source forgets them or is removed. A late reading from before a move is now the old reader's. `moves_keep_the_sum_over_all_readers` compares two readers with one that had the meter all along.

The simulator found that a stay was dropped too early if its last reading was dated ahead, so that an undated update before it counted for nobody.
`a_former_meter_is_kept_until_the_time_of_its_last_sample` tests that.

**Fourth fix: kinds that read input by input.** An input's own `changes()` now end with its amends, so the new reader is right. The runner notes what a kind asks of its list. One that takes changes
input by input is shown a former input, unless it has asked for a place or a value. To show it to all would break `weights[input.index()]`, and sums of values. A kind that has then missed a correction shows an error.
This costs three bytes in the state of such a kind.

**Fifth fix: state by input, and keyed outputs.** A kind with a `PerInput` is right without a former input's correction, unless it has a total beside that. An error for both would stop the first sort for nothing,
and the fields do not tell them apart, since a total may be a cache. So two copies get the reading as their first input's, one also the correction, and both then drop their state by input. If they differ, the kind shows the error.
This costs two copies of its state in a wave with such a correction. A keyed output now shows the error too. Its readers keep the keys from before, and get all changes when it ends.
`a_total_beside_state_by_input_says_that_it_missed_a_former_inputs_correction` and `a_keyed_output_says_so_too_and_its_readers_miss_no_change` test both.

**The oracle** took its tenures from the graph. It now finds them by comparing the graphs of each change. Its tests had made most changes without an edit, so that neither side had any.

**Still open.**
- A total beside a `PerInput` goes unnoticed if the kind adds to it only for some inputs, and not for the first. Given to all inputs, the correction could cancel out,
  and a copy for each would cost the square of the list. `so_does_one_that_leaves_out_its_first_input` shows it.
  Its list has only that first input left, so no present place would tell either. The correction would have to come from a place that the list no longer has, where sound code may panic,
  and a kind that chooses by name would still escape. An error for every kind with a `PerInput` would stop those that are right. Neither was built.
- Increments of users' kinds have no identity, so they go to the present readers.
- Nothing is known of moves under earlier releases. A tenure also ends if its `register` is rewired to depend on the former reader.

**Ruled out.** To route all by date alone would send a reading that was counted a little ahead of its time to the wrong reader, and would keep imported history from a reactor that was added for it.

**Wrong turns.** The first version gave the amends an input of their own, which only a `Tally` can hide. A statement's first `start_ms` then differed from the oracle's, and I blamed
amends that cancel. The cause was older: a bill dated its growth by a term that cost nothing. Such terms are now left out. One simulated seed in 150 showed that a `register`
revises increments which it never passed on, after it takes a meter over. Those go by their date.

**Tests.** `edited::corrections::a_correction_goes_to_the_former_reader` and `correction_misses_a_former_bill_of_a_register.py`, `crates/graph/tests/graph/tenures.rs`,
and `they_agree_on_corrections_after_meters_have_moved`. `correction_misses_a_former_register.py` no longer takes an error for a number.
A model tester of the operator's tools found two of the third fix's cases on real processes: `added_register_bills_a_corrected_past.py`, in which a bill went from 400 to 18,398,
and `moved_energy_takes_anothers_correction.py`.

**Expected to fail.** `changes/correction_misses_an_edit_by_0_2_0` (20,000 and −18,000 for 2,000 and 0) and `correction_misses_a_reader_that_its_register_reads` (90 for 9). `tenures::a_corrected_increment_of_a_users_kind_goes_to_whoever_counted_it` has the increments of users' kinds. No fix was tried for these three.
