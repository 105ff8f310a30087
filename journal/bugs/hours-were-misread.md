# Hours to 24:00, and days on which the clocks change, were misread or refused

**Found by** a model tester of imports.

**How it showed.** A `time` column from 01:00 to 24:00 was read an hour late. Of hours numbered 1 to 23 on a short day one was dropped. Hours 1 to 25,
and a day's row with an empty cell in the skipped hour, were refused with no way on.

**Cause.** Only `hour` columns and columns' names were checked for 24:00. An interval that ends as the clocks go forward has two names, so hours 2 and 3 became one reading.
A skipped time was refused before its cell was looked at.

**Fix.** Every layout is checked for 24:00. A skipped time is refused only if it has a value, and so is a meter that uses both names of one interval. The refusals name
`--hours-from-midnight`, which reads hours as counted. A day's row may have a second column for the hour that comes twice. A date alone is its day's start, also where
the clocks change at midnight. It was refused there, or read an hour late as the end of a day.

**What is left.** Part of a day, or a file that writes 24:00 as the next day's 00:00, shows nothing of whether its times are ends. The same text is right for starts.

**Cost.** A file with 24:00 and no 00:00 in a `time` column needs `--interval-end`.

**Tests.** `a_day_on_which_the_clocks_change_is_read_rightly_or_refused_however_its_hours_are_named` has both days in three zones and three layouts. See also the three beside it, and `tests/finds/import/files_are_misread.py`.
