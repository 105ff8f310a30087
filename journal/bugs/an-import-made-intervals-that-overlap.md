# An import made intervals that overlap

**Found by** a model tester.

**How it showed.** Quarter hours that were stamped 0 to 2 s late billed 6,300 for 9,600. Months that were dated by their last day billed 700 for 1,200. With `auto`, the day of 25 hours left a gap.

**Cause.** One length was taken off each stamp, and an overlap of a second costs a whole volume. `auto` compared steps to the millisecond.

**Fix.** A length that makes neighbouring rows overlap is refused, and so is a month that ends as its last day begins. `auto`, which the refusal advises, takes steps within an eighth for equal. Rounding the stamps was rejected: a meter that is always 7 s late would overlap its own earlier readings.

**Tests.** `ambiguity_tests`: `no_length_makes_a_meters_intervals_overlap` and `a_long_day_or_month_hides_no_missing_row`.
