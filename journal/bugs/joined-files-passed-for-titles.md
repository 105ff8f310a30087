# The first of two joined files passed for titles

**Found by** a model tester.

**How it showed.** A file with a column for each meter stood before one with a reading in each row. Its 96 rows were dropped without a word. So was any table above a NEM12 file.

**Cause.** The header that was most like one won, and all rows above it that it could not read were titles.

**Fix.** Titles are refused if one is a header above a row of readings, or if two have a number beside another figure, under any separator. The summary counts the titles.

**Cost.** Titles that list a first and a last reading with their dates must be removed. A single row under unknown names still passes for a title, since exports begin with just such a row. Only the count shows it.

**Tests.** `crates/wavefront/src/import/misread_tests.rs`.
