# A late reading misses a total that 0.4.0 replaced

**Found by** a model tester. It is still open.

**How it shows.** 0.4.0 makes the `sum` under an invoice a `linear`. After `upgrade finish`, a late reading for the time before leaves the invoice at 100 for 140, with no error.

**Cause.** Version 4 wired the new total to its inputs only from the edit on, so the invoice hears of nothing.

**Why it is open.** The old total's inputs and weights were not stored, so no right amount can be had. An error would need a guess that the new inputs were the old ones, and would be a false one wherever they were not.

**Test.** `keys::lapsed::a_late_reading_reaches_the_reader_of_a_total_that_version_4_has_replaced`, which is expected to fail.
