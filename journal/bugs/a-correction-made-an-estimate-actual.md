# A correction without an end made an estimate beat actual readings

**Found by** a model tester. A day's invoice fell from 19,200 to 210 when its first quarter hour was corrected.

**Cause.** Such a correction gave its value, revision and quality to every interval of its start. The day's estimate thus outranked the other 95 readings.

**Fix.** Intervals rank by what was sent for them, and the correction shows only in the one that counts ([design](../estimates-give-way.md)). The raise takes the overwritten losers for withdrawn.

**Cost.** An interval that shows such a correction keeps its own value in a table.

**Test.** `a_correction_without_an_end_revises_only_the_interval_that_counts`, `the_raise_restates_what_version_6_has_made_of_estimates`.
