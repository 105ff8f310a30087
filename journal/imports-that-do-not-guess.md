# Imports that do not guess

## The problem

Testers found twelve files that 0.5.0 imported wrongly with exit code 0. In each, the importer had passed over something that it could not place: a flag, a title, a column's name, or an earlier import.
Two rules pull against each other. No result may be silently wrong, and no ordinary file may be refused. Unless a number is given, an option was reasoned through and not built.

## A backlog under an alarm

A constant 2.0 MW showed as 3.4 MW, since a level adds each meter's newest reading and the import sent meter by meter.

| Option | |
|---|---|
| Send each time in a wave of its own | That is `--play`. It shows every past overload to live alarms, at a round trip for each time |
| A new order of sending, known to the record | Records find their rows again as the first in some order. "Newest" depends on the clock and changes as a file grows, so a killed run's rows could not be found |
| Send the newest ahead, and leave the record as it is | Chosen. Sources know a reading by its time, so a killed run may send those again. Records of 0.5.0 need no change |

The last row of a meter is not always what it will show. That row may be a withdrawal, or an interval that has not ended. So the first batch has the last reading that is due by the cluster's clock, with what overlaps or follows it.
The node tells which sources need this, since a token that only writes cannot see the graph. It goes by whether a port reads the source's value, so it needs no list of kinds, and sources of totals keep the quick path for readings in order.

## Flags without effect

Refusing each flag that changed no row would fail a nightly job on the night when one meter is missing. So a flag is judged by the file's columns, and `--map` and `--key` need only one pattern that matches.
A `--time-zone` beside times with offsets stays allowed, since only the rows show that, and the offsets win rightly.
The unit in a title is not read. It could be that of a price or of another column, so the user states it with `--file-unit`.

## Where the bytes cannot tell

| Case | What is refused | What stays a limit, and why |
|---|---|---|
| A table of one row above the header | A number behind dates in a row of at most two words, and any number above undated rows | Refusing every number below names would refuse each export that begins `Name,Ann` and `Account,1234`. The same bytes are a meter's name and its reading |
| A half-written last line | It is left out if the file changes within 2 s | A writer may pause for any time, and a finished file may lack its last line break. Both are the bytes `m,81` with an old date |
| Undated rows in two files | A new file with a row that may be another's, until it gets a `--name` | A log that gains the value 2 looks the same whether that is a new pulse or another file's. Refusing it would stop every growing log. Other holders' files, and those of earlier releases, are not in the sketch |
| Events from before 0.4.0 | Such an event in a continued file, unless the source shows just that file's sum | Another file whose events add up to 0 is not seen, and adds 0 again |
| A source that 0.4.0 replaced | A record of 0.4.0 on an edited graph is not trusted | If 0.5.0 imported the file before `upgrade finish`, and the source was replaced then, no release recorded either time |

Refusing every second file of undated rows was the first plan. It would have refused a new table of ratings, where a repeat does no harm, so only sources whose updates count are checked.

Doubting all events from before the upgrade was the first plan too. It fails `import_begun_by_0_3_0_repeats_or_skips_rows`, whose logs must go on without a flag.
An earlier entry held that no rule passes both that script and `continued_import_overlaps_an_old_one`. That is true of rules on the file and its records. The source's sum tells them apart, and replaced the search for the marks of 0.3.0.
