# A series showed replaced readings that were dated ahead

**Found by** a model tester.

**How it showed.** Tomorrow's price was corrected or withdrawn with another end. Until it was due, the series had both rows.

**Cause.** Which readings count is decided when they are due, and the series listed all that waited.

**Fix.** The series judges the waiting and the stored readings together, by the code that settles overlaps. The keyed oracle had the same mistake, and now demands the rows that will stand.

**Cost.** A series of a key with waiting readings sorts its rows.

**Test.** `keys::rows::readings_that_wait_replace_each_other_as_they_will_once_they_are_due`.
