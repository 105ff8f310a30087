# A dial that stood still was stale behind a register, and `fresh_sum` kept an increment that was taken back

**Found by** a model tester of the fixes.

**How it showed.** A dial read 100, 105 and again 105. The `fresh` kinds over its `register` called it stale. When 105 was corrected to 100, `fresh_sum` stayed 5.

**Cause.** Those kinds took a register's increments for its meters' readings. But an increment of 0 is not passed on, one that is taken back has no new value, and that of an `energy` is dated as the sample before.

**Fix.** A `register` or `energy` that one of these kinds reads adds a report for each meter that had readings: their latest date, and the meter's last increment. Only those kinds see reports, and they go by nothing else.
Behind a user's kind with increments, a newest update that is taken back leaves 0.

**Ruled out.** Passing on increments of 0 would change `count`, `peak` and what users' reactors see, and would leave an `energy` one sample behind.

**Cost.** One more change for each such meter and wave. After a late reading the register goes through up to 72 samples to find the last increment. Rules 2 are unchanged.

**Tests.** `a_dial_that_adds_nothing_is_fresh_and_makes_no_update`, `an_energy_is_as_fresh_as_its_last_sample`, `fresh_sum_has_the_last_increment_of_a_dial_in_any_order_and_after_any_correction`,
and `tests/finds/readings/reporting_meter_is_left_out.py` at 0.3.0, also with `--taken-back`.
