# A late price missed a removed meter on a cluster that 0.4.0 upgraded

**Found by** a model tester.

**How it showed.** After `upgrade finish`, a corrected price gave 22 where 42 was right.

**Cause.** 0.4.0 dropped the old ledger, which alone had that meter's amounts. Their dates are gone, so no number is right.

**Fix.** A late price for a time before the last old edit first adds up the kept amounts, with rises spread and with rises at their ends. If neither gives the bill's value, the bill is unknown.

**Cost.** That wave reads all the bill's amounts. A bill with expired readings is then unknown even if it lost no meter. That ends when the time of the last old edit expires.

**Test.** `upgrades::mending::a_late_price_does_not_silently_miss_a_meter_whose_amounts_version_4_has_dropped`.
