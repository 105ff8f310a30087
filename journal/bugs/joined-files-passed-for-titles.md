# The first of two joined files passed for titles

**Found by** a model tester.

**How it showed.** A file with a column for each meter stood before one with a reading in each row. Its 96 rows were dropped without a word. So was any table above a NEM12 file.

**Cause.** The header that was most like one won, and all rows above it that it could not read were titles.

**Fix.** Titles are refused if one is a header above a row of readings, or if two have a number beside another figure, under any separator. The summary counts the titles.

**Cost.** Titles that list a first and a last reading with their dates must be removed. So must a title that has names above a number and one date, a time of day or a source's name.

**Left.** A single row under unknown names that names no source, and has no date or two without a time of day, passes for a title, and only the count shows it. Exports begin with just such rows, for the account and the period, so the bytes are the same: `Von;Bis;Wert` above `07.01.2027;08.01.2027;5` is a day's reading, or the period and its sum. The manual promises that titles are skipped. `a_table_of_one_row_without_a_source_is_no_title` is expected to fail.

**Tests.** `crates/wavefront/src/import/misread_tests.rs`.
