# Each bill read a source's past anew

**Found by** a model tester of the fixes.

**How it showed.** One edit gave the price of 10,000 bills a source with 4,000 readings. Outputs then waited 6.0 to 6.5 s. If the edit added the bills, no write was saved for about 10 s.

**Cause.** Each bill entered all the readings one by one, though it keeps only 1,024. For a bill that stayed, the source's state was read again too.

**Fix.** An engine puts a source's past together once, and each bill takes a copy that shares its chunks. New bills and those that stay now get it in the same way.
In one run each, outputs waited 0.03 s, and receipts 0.23 s with added bills.

**Tests.** `a_sources_past_is_put_together_once_for_all_bills`, and `tests/finds/changes/switch_to_a_spot_price_stalls_the_outputs.py`.
