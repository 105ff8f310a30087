# `energy` over a `register` differed by order of arrival

**Found by** a model tester of readings, as a lead: 4 seeds of 24.

**Cause.** When an old meter returns, a register gives two increments one time. A reader that got a correction of one removed the last sample of that time, whichever it was.

**Fix.** A correction replaces the sample that has its old value, in its place.

**Cost.** None.

**Tests.** `long_series_end_alike_in_any_order`, and `tests/finds/readings/any_order.py`.
