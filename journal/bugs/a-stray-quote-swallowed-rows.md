# A stray quote swallowed a file's rows

**Found by** a model tester.

**How it showed.** A remark began with a quote that was never closed. The import took 2 of 1,000 rows, and succeeded. Two ditto marks swallowed the rows between them.

**Cause.** The parser closes an open quote at the end of its input. And rows between two quotes are one valid cell, which nothing looked into if its column was left out.

**Fix.** The parser gets a line break in place of the end, and a row that is still open then is refused. A row with a line break in a cell is taken apart into its lines, and refused if more than one of them reads as a row. NEM12 has no cells of several lines.

**Cost.** A search for line breaks in each row. A remark that quotes a whole row on a line of its own is refused.

**Tests.** `crates/wavefront/src/import/misread_tests.rs`.
