# A mending edit skipped a bill of a sum

**Found by** a model tester.

**How it showed.** After 0.2.0, the days of a bill of a `sum` of registers stayed as they were, with no error. After 0.3.0 they were mended.

**Cause.** Earlier releases billed each of the sum's values. The upgrade took those entries of the ledger for undated updates that nobody had kept, and periods with such updates are not mended.

**Fix.** The ledger of a bill that reads a sum tells nothing of its meters, so the upgrade keeps no surplus of it.

**Tests.** `upgrades::mending::invoices_that_went_by_the_values_of_a_sum_are_mended_after_an_old_edit`, and `operator/mending_skips_a_bill_of_a_sum_of_0_2_0`.
