# Files that were imported at the same time counted their shared rows twice

**Found by** a model tester of the connectors.

**How it showed.** Two overlapping exports of events, or two copies of one, were imported side by side. Both succeeded in 9 of 10 rounds, and 4,000 rows counted in place of 3,500.

**Cause.** Each looked for the other's marks before either had left its own.

**Fix.** Imports take turns for looking and marking. The turn is a writer with an odd number of batches, whose next number only one process can win. Its holder gives a sign of life twice a second. After 3 s without one, another ends the turn.
The holder checks its turn before it marks, and looks again if it has lost it.

**Not taken.** Marking first and looking afterwards. A refused file would leave marks that stop the other's next run.

**Cost.** Two more batches for each run with new rows without identity. After a run that was killed in its turn, the next waits 3 s.

**Not covered.** Writers' names are kept apart by holder, so two holders do not take turns. Nor is a copy noticed if its import is paused for 3 s between that check and its marks.

**Test.** `tests/finds/import/files_imported_together_count_twice.py`, also with `--copy`.

**Left then, and closed by [the note](../imports-from-a-note.md).** `input/two_holders_import_together`: 4,000 for 2,000. The pause of 3 s has no test.
