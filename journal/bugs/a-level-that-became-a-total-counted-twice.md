# A level that became a total counted twice

**Found by** reading the code, for [another fix](a-mended-level-left-its-readers-errors.md).

**How it showed.** A dial rose by 100 in undated updates. Its `sum` then got the register instead, for all times. A `total` and a `so_far` of that sum showed 200.

**Cause.** The readers had the level's values, and got the amounts too. The edit did not rewire them, so nothing asked for their past.

**Fix.** Version 5 refuses the date if the level has changed and a present or former reader has had it since. A reader whose levels have all been moved is exempt, since it knows whether it can be mended.

**Cost.** The edit is refused even if the level last changed before its date.

**Test.** `edited::levels::it_is_not_dated_back_under_a_reader_that_would_count_its_past_twice`.
