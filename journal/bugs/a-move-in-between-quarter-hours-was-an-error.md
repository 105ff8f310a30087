# A move-in between quarter hours made the month an error

**Found by** a model tester, before the release.

**How it showed.** A meter's first plan and first reading were both dated 10:07. Its month was an error for use without a plan.

**Cause.** A quarter hour has the plan of its start, so the use up to 10:15 passed for use before the first plan. The oracle made the same mistake.

**Fix.** The quarter hour in which the first plan begins lacks no plan. It still matches no line's `plans`, as the manual says and as in version 4, so the upgrade leaves such statements alone.

**Cost.** Use that lies only in that quarter hour, before the plan, is no error either: an invoice tells no finer times apart.

**Test.** `the_quarter_hour_in_which_the_first_plan_begins_waits_for_no_other`.
