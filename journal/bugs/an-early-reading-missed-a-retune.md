# A reading that came early missed a retune, and a smaller dial made a register fall

**Found by** a model tester of the fixes. The second case came from the new test that retunes registers beside the oracle.

**How it showed.** A sample was dated 55 s ahead, and `interval_ms` was then changed from an hour to a quarter. The `energy` was 12, and 6 if the sample came after the change. A `register` did the same with its `rollover`.
And after 48000, 48010, a new `rollover` of 1000, 15 and 20, a `register` was -46,980 for 15.

**Cause.** A sample got its params on arrival, but a source gives out readings up to a minute before their time. In the second case the way through 0 from a reading outside the dial was negative, and so within any reach.

**Fix.** A retune gives its params to the samples that are dated from then on, and passes on the differences as it would for a correction. A turn through 0 needs both readings on the dial. The oracle had the first flaw too.

**Cost.** A retune looks at the newest samples of each meter. A meter's state has one more number. Rules 2 are unchanged.

**Tests.** `a_reading_that_came_before_a_retune_counts_by_the_params_of_its_date`, `a_dial_that_is_made_smaller_than_its_reading_starts_anew`, `they_agree_on_readings_of_retuned_registers`,
and `tests/finds/readings/early_sample_misses_a_retune.py` at 0.3.0, also with `--smaller`.
