# An invoice took a new signal for the one that it replaced

**Found by** a model tester.

**How it showed.** A new source in place of the meter erased all standing charges. After a `total` had replaced a `register`, a late plan moved nothing.

**Cause.** The book kept what a meter had reported under the hash of its name. A pull told of removed amounts only if no input had the name.

**Fix.** Each bearer of a name has its own entry, and a period goes by those that had the name before its end. A pull tells of the times in which a line had a total that is gone.

**Cost.** With `per`, a late plan for such a time makes its period an error.

**Tests.** `a_replaced_meter_keeps_its_days_and_its_successor_goes_on_from_there`, `a_replaced_total_is_not_taken_for_one_that_had_nothing`.
