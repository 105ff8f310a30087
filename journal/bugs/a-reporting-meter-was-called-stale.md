# A meter that reported was called stale

**Found by** a model tester of readings, in two ways.

**How it showed.** `fresh_sum` was 500 for 1000, and an alarm went on: after a batch was resent through an outage of 7 s, and after one reading that was dated 40 s ahead.

**Cause.** A meter's sign of life was that of its reading with the latest date. A resent reading's age included the outage, and replaced a younger sign. One that
was dated ahead aged from its arrival, and hid all that followed.

**Fix.** Every new reading is a sign of life, and the youngest stands. The value is still that of the latest date, as in the source. The kinds remember
the outages that a fresh reading can be older than, and take them out of its age.

**Cost.** The states of `fresh`, `fresh_sum`, `fresh_keys` and `stale_keys` have a new version. At first they saw an outage [only by their own runs](fresh-measured-outages-by-its-own-runs.md).

**Tests.** `an_outage_is_no_part_of_the_age_of_a_reading_that_waited_for_its_end` and `a_meter_that_reports_is_not_stale_whatever_its_readings_were_dated_before` in
`crates/graph/tests/graph/meters.rs`, and `tests/finds/readings/outage_turns_meter_stale.py` and `early_reading_turns_meter_stale.py` at 0.3.0.
