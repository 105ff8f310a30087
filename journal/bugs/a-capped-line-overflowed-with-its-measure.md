# A capped line overflowed with its measure

**Found by** the simulator, in seeds 530013168 and 530013585.

**How it showed.** A statement was an overflow, though each of its quantities and amounts fitted 64 bits.

**Cause.** A line made an int of its measure before it applied `above`, `up_to` or `flat`. A `highest` line did so with each interval. The manual says that only the result has to fit, so the oracle was right.

**Fix.** From version 5 on, a measure of ints that does not fit is cut to the line's band as an exact sum. A page keeps the exact growth of each interval that does not fit.

**Cost.** None unless something overflows. Such an interval that version 4 ranked stays an error until it is corrected.

**Tests.** `mended_invoices::only_a_lines_part_of_its_measure_has_to_fit` and `the_mean_of_the_highest_intervals_may_fit_though_they_do_not`.
