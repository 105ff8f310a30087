# One more input stalled a peak, and got it quarantined

**Found by** a model tester of changes.

**How it showed.** A `peak` over a day had 15,000 meters with 280 readings each. An edit gave it another input, and outputs stopped for 13 s.

**Cause.** After any edit it ranked every open reading anew, since a longer `ms` may bring back some that had expired.

**Fix.** It saves the time from which its ranks are whole, and ranks only the readings between the new start and that time. Values are the same.

The same kind of work was in two more places. `PerInput` cloned every state at an edit, and moves them instead. `fresh_sum` and the kinds like it inserted each
meter into two sets in the first run after a restore, and build them at once instead. That is still work for each meter, as is reading the state.

**Cost.** The state of `peak` has a new version.

**Tests.** `an_edit_of_a_peak_rewrites_none_of_its_readings` and `an_edit_clones_only_the_state_of_an_input_that_is_listed_again` in `crates/graph/tests/graph/spans.rs`, and
`tests/finds/changes/edit_quarantines_a_peak.py`.
