# `series` wrote the growth of a `total_by_key` as text

**Found by** a model tester.

**How it showed.** pandas added 5 and 7 up to "57".

**Cause.** The column's type came from the signal's, which is `keyed`.

**Fix.** For that type it comes from the rows.

**Cost.** None.

**Tests.** `crates/wavefront/src/commands/series/table.rs`.
