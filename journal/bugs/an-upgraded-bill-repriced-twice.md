# An upgraded bill repriced undated rises twice, or became unknown

**Found by** a model tester.

**How it showed.** A corrected price gave −600 for 1,200. With one undated update among dated ones, it gave `unknown`.

**Cause.** The upgrade puts a register's undated samples back into its source's series, but went on calling their times lost. So the bill's old ledger supplied them again.

**Fix.** If a register has read the source all its life, only what it had forgotten counts as lost. Where the ledger stands in, the series' undated amounts are left out.

**Cost.** None. A total that 0.4.0 got wrong this way is not restated.

**Test.** `upgrades::bills::drawn_histories_are_billed_as_if_there_had_been_no_upgrade`.
