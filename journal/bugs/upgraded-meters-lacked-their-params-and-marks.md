# An upgraded `energy` or `register` miscounted after a retune, and stalled on a late batch

**Found by** a model tester of the fixes.

**How it showed.** After an upgrade and a retune, correcting 8 kW to 0 left 6 kWh, and a sample that held for an hour counted for a quarter.
The first late batch for 1,000 meters of 3,000 readings took 1.0 s of processor time, and the next ones 0.03 s.

**Cause.** Format 2 saved neither the params of a meter's samples nor its state every few dozen samples. The params were taken from the first run, which could be
the retune's. A sample that waited for the next had no limit of its own. Without marks, a late sample went through all of its meter's.

**Fix.** Restoring an older state ends with `complete_upgrade`, which gives it the graph's params and its marks. Rule set 2 keeps both up to date.
A meter whose samples do not lead to its state, as after some retunes under 0.2.0, gets no marks until its first late sample.

**Cost.** Restoring a state of format 2 goes through its samples once. That is before the first write is taken, and again for a read of a wave before the upgrade.

**Tests.** `a_sample_of_rule_set_two_holds_by_the_params_of_its_time`, `so_does_the_first_one_after_rule_set_two`, and in `tests/finds/operator`
`upgraded_meters_miscount_after_a_retune.py` and `upgraded_register_stalls_on_a_late_batch.py`.
