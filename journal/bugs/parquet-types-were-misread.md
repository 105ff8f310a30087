# Parquet's types were misread

**Found by** a model tester.

**How it showed.** A time of 24:00 landed a day early, a duration of 900 s at 09:00, and a local INT96 time hours late. Large floats changed their last digits. An ignored float column made `1,234` a thousand times too high. Row numbers became a meter, and a damaged page counted. Dates of pandas and empty pages were refused.

**Cause.** The reader decoded physical types by hand, and knew neither Arrow's schema nor checksums. One decimal mark held for all columns.

**Fix.** Arrow's reader decodes the columns. The table is told each one's type, and refuses those that no text stands for. Arrow does not settle everything. It takes two empty pages in a row for a column's end, so those are filtered out. It drops an interval's months, so those are refused. It reads INT96 in nanoseconds and without a zone, so it is asked for milliseconds, and for UTC if Spark or Hive left their keys.

**Cost.** Arrow's crates are built. Durations as values must be saved as ints. INT96 from other writers needs `--time-zone`, which must be UTC if that is what they store.

**Tests.** `crates/wavefront/src/import/input/parquet/tests.rs`.
