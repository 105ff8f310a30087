# Three new refusals were too broad, and one too narrow

Model testers found these in fixes that had not been released.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| A title with a phone number, a version or an OBIS code was refused as a reading | Any cell with two separators passed for a date | Its parts must have a date's lengths | `a_table_of_one_row_is_no_title` |
| Times with their zone's offsets were refused across a change of the clocks | `03:00-04:00` and `04:00-05:00` follow each other as ranges do | A time that has the given zone's offset is no range | `the_offsets_of_the_given_zone_are_no_ranges` |
| `replay --graph` asked for `upgrade finish`, even after it | The check of a cluster's edits lay where replays pass too | The node makes it when an edit is sent | `upgrades::former_prices` |
| A grown file that 0.4.0 had misdated counted twice, once another meter's file of that name was imported | The mark of a new import went by source, and records by meter | Both go by meter | `import/another_meter_lets_a_range_file_count_twice` |
