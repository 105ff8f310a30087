# Inserted rows hid where a file had ended

**Found by** a model tester of the fixes. [The fix for late rows](appended-late-row-undid-a-correction.md) had caused it.

**How it showed.** An export by meter gained a meter at its end, and a reading was corrected by hand. The next export had one more hour for each meter. It was sent whole, and the total was 908, not 17.

**Cause.** Earlier ends were found only by hashes of the file's beginning. An inserted row changed those, so the late rows were sorted in among the others, and the file passed for an edited one.

**Fix.** A run also marks its end with the rows sorted by time, where later readings are at the end. It notes in which of the two orders the file had grown.
A later run goes back from one file to the one before, and changes the order where the growth did.

**Wrong guess.** That one search in each order would do. After a late row and then a later one, the first file is the beginning of neither.

**What is left.** A file that gains both kinds of row between two imports counts as edited, as it did before either fix.

**Cost.** For a file that is not in order of time, the marks of its ends double. Each turn in the way that it grew costs two more searches in every run.

**Tests.** `a_file_that_gains_late_rows_at_its_end_and_later_ones_anywhere_by_turns_undoes_no_correction` and `tests/finds/import/late_row_then_inserted_rows_undo_a_correction.py`.
