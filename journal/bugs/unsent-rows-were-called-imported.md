# A refusal called rows imported that were never sent

**Found by** a model tester of the fixes.

**How it showed.** An import was killed after 5 of 2,000 events. A file that shared its last 500 was refused with "was imported before" and the advice to take those rows out. Then they counted nowhere.

**Cause.** A file's first and last dated rows are marked before any row is saved, and the refusal took the mark for proof.

**Fix.** Those rows get a second mark once all rows are saved. Without it the refusal says that the other import was interrupted or still runs, and to finish it first.

**Not taken.** Marking the last row only at the end. The rows of an import that was killed within the overlap would then count twice.

**Test.** `tests/finds/import/unsent_rows_are_called_imported.py`.
