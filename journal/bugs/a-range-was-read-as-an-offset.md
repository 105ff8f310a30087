# A range of times was read as an offset

**Found by** a model tester.

**How it showed.** A day of `05.01.2026 08:00-08:15` landed on three days.

**Cause.** The formats took any offset up to 25 hours, and only a range with spaces was known.

**Fix.** What a dash means is a spelling that rows settle, as the order of day and month is. An end that no zone has shows a range. If no row settles it, the offset must be that of `--time-zone`. `2027-01-05T08:00-09:00` stays the standard form. The other way round, `08:00-05:00` in a column of its own is a range only if another row shows one. A date with a negative offset and no time, as in `20270105-0800`, is refused, and so is `--interval-end` beside a start and an end.

**Cost.** A file with offsets, a space before the time and no seconds is refused with a `--time-zone` that has other offsets.

**Tests.** `crates/wavefront/src/import/misread_tests.rs`.
