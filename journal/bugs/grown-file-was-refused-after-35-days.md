# A file that had grown could not be imported after 35 days

**Found by** a model tester of imports.

**How it showed.** A monthly import, a few days late, ended with "saved too long ago", and did so at every later run. The early writers of a file that grows daily would meet the same.

**Cause.** A run compares its rows with earlier batches by sending them again. A writer that is unused for 35 days may keep only its last receipt.

**Fix.** Each batch leaves a mark, named after a hash of its rows, before the next is sent. A mark has one batch, so it is kept. Where the receipt is gone, the mark is compared.
Batches of earlier releases get their marks at the first run that recognises them.

**What was weighed.** One batch for each writer would need no marks, but an earlier release's command would then send the rows again. One mark for each run cannot tell a later run where the batches ended.

**What is left.** If an earlier release's receipts are gone before a run of this one, nothing is left to compare with. The refusal says so, and gives the way on.

**Cost.** One more request and one more writer's name for each wave. With `--play` it [travels with the next batch](import-made-needless-round-trips.md).

**Tests.** `tests/finds/import/same_name_fails_after_35_days.py`, and `old_import_misses_an_edit.py` beside it. They need a clock that can be set.

**Left then, and closed by [the note](../imports-from-a-note.md).** `import/file_imported_by_0_2_0_cannot_grow_after_35_days` showed what was left.
