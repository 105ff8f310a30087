# A second site's file replaced the first site's readings

**Found by** a model tester of imports.

**How it showed.** Two NEM12 files of one site each were imported with the manual's `--map '*/E1=…'`. Both runs succeeded, and only the second site's readings were left.

**Cause.** A meter with a name and no number became key 0. Two such meters were refused only if one file had both.

**Fix.** Such a meter needs `--key` or `--hash-keys`, unless the source cannot be another's: it is named after the meter, it is a `last` source that one `--map`
pairs with just this meter, or it is a `sum` source, where nothing is replaced. The meters `007` and `7` of one file are refused too, and so are two numbers that one `--key` pattern matches.

**What was weighed.** The cluster could remember whose key 0 is, in writers' names, and let the first meter pass. That misses what earlier releases, other
tokens and gateways wrote, and two first imports can race. Hashing the name unasked would count each reading twice that an earlier release put under key 0.

**What is left.** `007` in one file and `7` in the next are one meter, since spreadsheets drop leading zeros.

**Cost.** A command that relied on key 0 is refused until it has `--key 'METER=0'`, which the message gives. Four such commands in the tests and checks got that flag.

**Tests.** `a_meter_that_another_files_could_replace_needs_a_key`, `numbers_that_differ_in_leading_zeros_are_other_meters`,
`a_second_sites_file_does_not_replace_the_first`, and `tests/finds/import/second_meter_replaces_the_first.py`.
