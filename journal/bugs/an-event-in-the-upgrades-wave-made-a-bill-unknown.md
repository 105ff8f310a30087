# An event in the upgrade's wave made a bill unknown

**Found by** a model tester.

**How it showed.** A batch was retried through the stop. The next corrected price made the bill `unknown`.

**Cause.** The old ledger stands in only where the series have nothing, and that event was in the series already.

**Fix.** The wave's own changes are taken off before the two are compared.

**Cost.** None.

**Test.** `upgrades::bills::drawn_histories_are_billed_as_if_there_had_been_no_upgrade`.
