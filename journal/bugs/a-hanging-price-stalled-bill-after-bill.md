# A price that hung stalled its bills one after another

**Open.** Found by a model tester of the fixes.

**How it shows.** A user's price hangs, and each of its 200 bills gets a reading of that time. Writes got 503 for over 40 s.

**Cause.** [The verdict on such a price](a-hanging-price-took-its-bills.md) bars it for one reader, so each costs a time-out and a restart of its cell.

**Test.** `tests/finds/changes/hanging_price_stalls_bill_after_bill.py`.
