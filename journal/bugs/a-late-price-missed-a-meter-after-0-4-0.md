# A late price missed a removed meter on a cluster that 0.4.0 upgraded

**Found by** a model tester.

**How it showed.** After `upgrade finish`, a corrected price gave 22 where 42 was right.

**Cause.** 0.4.0 dropped the old ledger, which alone had that meter's amounts. Their dates are gone, so no number is right.

**Tried, and undone.** A late price first added up the kept amounts, with rises spread and with rises at their ends, and made the bill unknown if neither gave its value.
That [spoiled bills that had lost nothing](three-fixes-reached-too-far.md): any late price or reading leaves a mix of both, and an `energy`, a `sum` or an expired reading fits neither. So the bug is open.

**Test.** `upgrades::mending::a_late_price_does_not_silently_miss_a_meter_whose_amounts_version_4_has_dropped`, which is expected to fail.
