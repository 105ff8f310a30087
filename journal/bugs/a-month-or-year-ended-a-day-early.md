# A month or year ended a day early

**Found by** a model tester.

**How it showed.** `--interval-end 1mo` took 28 February, and `1y` 31 December, for an end at that day's beginning.

**Cause.** Only a 30th or 31st was refused, and only for months.

**Fix.** Years are refused alike. So is February's last day, unless another row shows that the periods end on that day of each month.

**Tests.** `ambiguity_tests::no_month_or_year_ends_as_its_last_day_begins`.
