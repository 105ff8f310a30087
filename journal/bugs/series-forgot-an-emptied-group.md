# A series forgot an emptied group

**Found by** a model tester.

**How it showed.** A `sum_known` of a feeder without meters had a row of 0 in a series from 00:00, and none in one from 02:00.

**Cause.** The scratch engine knew only the groups that had a member at one of its steps.

**Fix.** It also runs a step without rows at the end of the first and the last stay in each other group.

**Cost.** Those steps count for the limit of a series' work.

**Tests.** `a_group_that_has_lost_its_last_member_has_the_same_rows_wherever_the_series_starts`.
