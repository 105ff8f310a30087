# The upgrade revoked a partly expired invoice for good

**Found by** a model tester, before the release.

**How it showed.** Version 4 had issued a month from before the meter's first plan, and half of its readings had expired. `upgrade finish` made it an error that asked for the plan. Sending the plan gave `forgotten`.

**Cause.** The review of old pages counted the kept use without a plan, and passed over the times that it was told were lost. A plan must move all of the use.

**Fix.** Such a page is marked, and goes on reading a missing plan as version 4 did. So a later plan for its kept days needs no expired reading either.

**Cost.** A byte for each such page. Its use without a plan stays free.

**Test.** `the_upgrade_asks_for_no_plan_of_use_that_has_partly_expired`.
