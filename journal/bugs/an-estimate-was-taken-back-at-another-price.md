# An estimate was taken back at another price

**Found by** a model tester of the fixes.

**How it showed.** A bill estimated 100 units at its `fallback_price` of 30. That time's price, 90, came, and the bill stayed at 3,000. The reading was corrected to 0, and the bill showed -6,000.

**Cause.** An estimate was charged and left no entry. Amounts that waited for a `fallback_price` were kept by the quarter hour, so they could not take a late price either.

**Fix.** They wait by their own time, take their real price if it has come by then, and enter the ledger like any other amount. A correction takes the price of the entry at its time, even if the `fallback_price` has changed.

**Cost.** Estimates take room in the ledger. Waiting amounts beyond the bill's room are still kept by the quarter hour, and what the ledger has forgotten is still taken back at the price of the day.

**Tests.** `an_estimate_gives_way_to_a_late_price_and_is_taken_back_at_what_it_cost`, and `edited::prices::an_estimate_is_taken_back_at_what_it_cost`.

**Expected to fail.** `edited::prices::a_bill_with_a_fallback_price_forgets_no_amount_before_its_source`: −4,000 for 3,000, after the ledger has forgotten the amount. No fix was tried.
