# A series left out readings dated ahead

**Found by** a model tester, in 0.4.0.

**How it showed.** Tomorrow's price and mapping were saved, but a series over tomorrow was empty.

**Cause.** A series read only the readings that count, and not those that wait for their time.

**Fix.** Those are rows too, though not yet growth. The simulator's oracle now demands them. It showed that the first fix went by a waiting reading's count, which is decided only when it is due, and stopped at a waiting withdrawal.

**Test.** `a_reading_that_is_dated_ahead_is_one_row_before_its_time_and_after`.
