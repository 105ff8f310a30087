# An import overlooked what its clocks said

**Found by** a model tester.

**How it showed.** A closing 00:00 was booked a day early if date and time shared a column. Times without AM or PM lost the morning. Columns like `kWh 00:00` needed no `--unit`, and `Hour ending 01:00` passed for a start.

**Cause.** The check of midnights needed a column of dates, none looked at noon, and words before a column's time were dropped.

**Fix.** Each is refused with advice, and a unit before a time is converted like any other.

**Tests.** `ambiguity_tests`.
