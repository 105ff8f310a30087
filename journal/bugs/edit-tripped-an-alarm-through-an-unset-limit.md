# An edit tripped an alarm through an unset limit

**Found by** a model tester.

**How it showed.** An edit added `load > limit` and a `limit` without `initial`, and the alarm came on at a normal load.

**Cause.** Only alarms that are on with all sources unwritten were refused.

**Fix.** From version 7 on, the leader works the alarm out from the present values, and refuses the edit if a larger value of an unwritten source would leave it off. Only sources that a formula or a subtraction compares are tried, so an edit of a large sum fetches no further states.

**Cost.** None.

**Tests.** `so_is_one_that_compares_a_reading_with_such_a_zero`.
