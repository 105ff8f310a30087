# An import skipped what its source had lost

**Found by** a model tester.

**How it showed.** An edit replaced a source. Its file's next import sent nothing and succeeded, so the source stayed empty.

**Cause.** An import's record knew its sources only by name.

**Fix.** From version 5 on, the graph records the edit that began each source, in runs. The record keeps the newest that it has seen, behind the bytes that 0.4.0 reads. A run that would skip a row of a younger source is refused. A source that was replaced under version 4 is not noticed.

**Tests.** `import/import_after_a_replaced_source_sends_nothing`, and `plan::tests::no_row_is_skipped_that_its_source_has_lost`.
