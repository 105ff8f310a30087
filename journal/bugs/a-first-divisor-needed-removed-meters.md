# A first divisor needed removed meters

**Found by** two model testers, in 0.4.0.

**How it showed.** After a dial was removed, the first `divisor` of a sum of keys made that sum and all its periods errors. Without keys, it turned the errors in a series into numbers that lacked the removed meter.

**Cause.** A first divisor asks for all earlier amounts. A sum of keys pulled those from its keys again. A plain input gave what it had, and did not say what it lacked.

**Fix.** From version 5 on, a sum of keys answers from the sums that it keeps, so the edit is no longer refused after expiry either. A quotient notes the times of removed inputs as it begins, and a series also asks the inputs about the times before the first divisor.

**Test.** `keys::replaced::a_first_divisor_needs_no_removed_meter` and `keys::replaced::a_first_divisor_hides_no_amount_that_is_gone`.
