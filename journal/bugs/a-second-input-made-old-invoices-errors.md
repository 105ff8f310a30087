# A second input made old invoices errors

**Found by** a model tester, in 0.4.0.

**How it showed.** Readings had expired. An edit without a date gave a keyed `sum` or `register` a second input, and its bills and old invoices became errors for good.

**Cause.** A keyed reactor's amounts name their meter only while it has several. So the first input counted as rewired for all times, and its expired amounts as needed.

**Fix.** From version 5 on, a lost amount matters only where it counts in another way. Kept amounts are told again with their meter only if some reader goes by meters, so most such edits no longer read the past at all.

**Test.** `keys::replaced::a_second_input_needs_no_expired_reading`.
