# After the upgrade from 0.1.0, a bill ignored dated prices

**Found by** a model tester of the operator's tools.

**How it showed.** 1,000 units at a price of 100 were billed 22,000, if the price was a `sum_by_key` source or had a source that was not written again.

**Cause.** A history knew a source only if it had followed it from the start. Otherwise it went by the waves, for ever.

**Fix.** The change that raises the rules tells each bill what those sources remember.

**Cost.** That change sends the states of the prices' sources to the bills' cells. Amounts that were already priced wrongly stay so until their price is corrected.

**Tests.** `a_bill_from_format_1_learns_its_prices_when_the_rules_are_raised`, and `tests/finds/operator/upgraded_bill_ignores_dated_prices.py`.
