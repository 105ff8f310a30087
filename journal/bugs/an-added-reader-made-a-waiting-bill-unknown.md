# An added reader made a waiting bill unknown

**Found by** a model tester.

**How it showed.** A keyed bill's amounts waited for a first price, and expired. An edit added a daily `close` from then on. The first price made the bill and its old monthly `close` unknown.

**Cause.** A total cut its sums by each reader's calendar at all times, even those before the reader was wired. An expired sum cannot be cut.

**Fix.** From version 5 on, a calendar counts only from the time at which every wire on the path to its reader has begun.

**Cost.** None is known.

**Tests.** `a_calendar_cuts_no_sum_from_before_its_reader_was_wired`, and `readings/added_reader_makes_a_waiting_bill_unknown`.
