# A meter that returned turned its invoice into an error

**Found by** a model tester.

**How it showed.** A meter was last read at 00:07, and reported again after more than `retain_days`. Its month became an error.

**Cause.** A `highest` line pulled the whole interval that a new amount began in, and the first seven minutes had expired.

**Fix.** A page keeps the sum of its last interval that has grown. Amounts that come in order need no pull.

**Cost.** About 8 bytes for each such line and period. A page of version 4 gets the sum with its next amount.

**Tests.** `a_meter_that_returns_after_its_readings_have_expired_keeps_its_highest_day`.
