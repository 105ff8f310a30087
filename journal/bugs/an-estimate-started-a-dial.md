# An estimate started a dial

**Found by** a model tester.

**How it showed.** With `no_meter` -1, the readings 5000, 5010, 5020, -1, an estimate of 5030, 893000, 893010 and 893020 gave 888,010 for 40.

**Cause.** A dial without a belief took an estimate as it would an actual reading.

**Fix.** A doubted jump from an estimate that follows a removal counts only if the pace of the next rise can lead there. Otherwise the dial restarts, and lists the reading as `doubted`.
A first fix dropped every first rise beyond a new meter's reach. A model tester showed that it billed 30,000 for 480,000 after an estimated move-in, and the oracle had copied its rule.

**Cost.** A real jump after a removal is listed and not billed if the meter then slows to under a tenth. A first estimate still [sets the pace](../open-finds.md#smaller-causes).

**Tests.** `estimates::an_estimate_starts_a_dial_unless_it_follows_a_removal_and_the_new_meter_is_too_slow_to_come_from_it`, `the_use_since_an_estimated_move_in_counts_also_after_the_raise` and `an_exact_first_estimate_gives_the_total_that_an_actual_reading_does`.
