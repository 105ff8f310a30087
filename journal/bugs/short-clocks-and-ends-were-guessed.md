# Short clocks and ends were guessed

**Found by** a model tester.

**How it showed.** Among times like 115, 15 was read as 15:00. "1:00 PM to 1:30" lasted 12.5 hours, and "06:00 to 06:00" had no length. In Parquet, an end without a zone was in UTC.

**Cause.** Each cell was read by itself, and Parquet's times were all spelled in UTC.

**Fix.** The first three are refused. Parquet's times are spelled with their zone's offset, which costs a lookup for each.

**Tests.** `import/clock_without_zeros_is_an_hour`, `import/ends_are_misread`, `ambiguity_tests` and `parquet::tests`.
