# A late reading stopped at a replaced total

**Found by** a model tester, in 0.4.0.

**How it showed.** A tariff went from 30 to 30.5, which replaces the bill. A late reading for the time before was billed to nobody, and its invoice was complete. A `sum` that became a `linear` did the same.

**Cause.** The new reactor was wired from the edit on, and the old one was gone.

**Fix.** From version 5 on, the new one [takes over the past wirings](../replaced-totals.md). A keyed bill reads all its kept amounts once for that, in the edit's wave. A replacement that cannot do that is refused, such as that of a group, of a division of ints, or by an unrelated kind. The same graph is still to be had under another name.

**Test.** `keys::replaced::late_readings_and_plans_pass_a_bill_that_has_come_to_floats` and `keys::replaced::a_late_reading_passes_a_sum_that_has_become_a_linear`. Of the refusal, `keys::late::no_replacement_cuts_a_reader_off_from_late_readings`.
