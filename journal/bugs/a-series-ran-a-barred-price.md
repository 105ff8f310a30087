# A series ran a barred price, and stopped its cell

**Found by** a model tester.

**How it showed.** After a price had hung, one series of a `linear` of the bill stopped all runners of the cell for good.

**Cause.** Only a price's direct readers got the bar. A total that asks a bill for earlier amounts runs the price under its own bars, and a plain series had none at all.

**Fix.** The bar goes to all that may ask, also through lookups, and to those that later edits add.

**Cost.** None.

**Tests.** `a_quarantined_price_is_barred_for_all_that_run_it_or_come_to`.
