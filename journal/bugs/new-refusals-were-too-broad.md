# Three new refusals were too broad, and one too narrow

Model testers found these in fixes that had not been released.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| A title with a phone number, a version or an OBIS code was refused as a reading | Any cell with two separators passed for a date | Its parts must have a date's lengths | `a_table_of_one_row_is_no_title` |
| Times with their zone's offsets were refused across a change of the clocks | `03:00-04:00` and `04:00-05:00` follow each other as ranges do | A time that has the given zone's offset is no range | `the_offsets_of_the_given_zone_are_no_ranges` |
| `replay --graph` asked for `upgrade finish`, even after it | The check of a cluster's edits lay where replays pass too | The node makes it when an edit is sent | `upgrades::former_prices` |
| A grown file that 0.4.0 had misdated counted twice, once another meter's file of that name was imported | The mark of a new import went by source, and records by meter | Both go by meter | `import/another_meter_lets_a_range_file_count_twice` |

A later tester found these in the fixes for days that pass midnight, units, pandas's indexes and serial numbers. `ambiguity_tests` and `parquet::tests` have them.

| It showed as | Cause | Fix |
|---|---|---|
| A day that a file gave twice was refused | Its times pass midnight too | Only a walk of up to a day counts |
| `--only` took a gap with the tariff "Day" for a header | Any cell with a column's name did | Gaps and ignored columns do not |
| A connector ended autumn's "00:00 to 03:00" an hour early, as `import` always had | Any end could be by the old clock | Only that of an interval which begins in the repeated hour |
| A sliced Parquet table, or one that kept its index's column, was refused for good. A named row index became a meter | The index was always a column | A copy is left out, and the others can be ignored |
| A Parquet end without a zone changed its meaning | It took its start's zone, though `--time-zone` gave another | It is refused |
| Three sound NEM12 files were refused | Records were compared as a whole, as text, and even if revised | Runs of numbers are compared, of the last revision |
| After the `import` of 0.4.0, a source seemed replaced | That leaves no record of it | Not fixed. The refusal names that cause, and first gives the flag that is then right |
