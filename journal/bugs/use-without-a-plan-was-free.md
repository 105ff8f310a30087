# Use without a plan was free

**Found by** a model tester.

**How it showed.** A keyed meter that had no plan got statements with 0 in all lines that have `plans`.

**Cause.** A page took a plan that was never sent for one that no line lists.

**Fix.** A page tells the two apart, and adds up the use in the times without one. While that is not 0, the statement is an error. A negative plan was sent on purpose, as for an empty home, so it stays free. The upgrade checks the readings that are kept.

**Cost.** Such a period has no amount until its plan comes.

**Tests.** `use_before_the_first_plan_is_an_error_until_that_plan_comes`, `the_upgrade_leaves_a_statement_whose_readings_have_expired`.
