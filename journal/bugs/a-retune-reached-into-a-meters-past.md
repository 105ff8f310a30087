# A retune changed what an energy took back, and what a peak knew

**Found by** a model tester of changes.

**How it showed.** After `interval_ms` went from an hour to a quarter, correcting an old 8 kW to 0 left 6 kWh. A `peak` for ever that was given `ms` showed 0 just after an update of 500.

**Cause.** Old increments were worked out again by the present params, for `rollover` too. The peak kept only its highest update.

**Fix.** `register` and `energy` keep the params that they have had, and each sample names those of its time. A peak for ever keeps 1,024 candidates, and shows an error for as long as one that it dropped could be the peak.

**Cost.** The states have new versions.

**Tests.** `a_reading_counts_by_the_params_of_its_time` and `a_peak_for_ever_that_is_given_a_limit_is_right_or_unknown`, and
`edited::corrections::a_correction_after_a_retune_takes_back_what_was_counted` and `retuned_peak_forgets_the_present.py`.
