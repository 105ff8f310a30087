# A late row at a file's end undid a correction

**Found by** a model tester of the fixes.

**How it showed.** A file was imported, one of its readings was corrected by hand, and a row with an earlier time than the last was appended. The next import put the old reading back, and ended with 0.

**Cause.** Rows are sent in order of time, and compared batch by batch. The late row moved those after it, so the file passed for an edited one and was sent whole.

**Fix.** Each run marks where the file ends, by a hash of the rows up to there. A later run finds those ends, and sorts only between them, so the rows that were sent keep their places.
An appended row that repeats a reading is left out. One that revises a reading is sent, and the earlier row takes its value, so that sending the file whole never shows the old one.
If such a row is removed again, the file counts as edited.

**Wrong guess.** That one mechanism could also mend `edited_file_undoes_a_correction.py`. An old beginning can be hashed again from the new file, and an edited row's old value cannot.
These were weighed for it, and not built:
- A mark for each row takes about ten times the room of the reading itself, for ever.
- Hashes of subsets of a batch find one edited row, and not two.
- A list of rows on the importing machine is missing on the next one, and in a container.
- A source that ignores values which a reading has had before could not take a file that is put back.

This fix caused [another bug](inserted-rows-hid-where-a-file-had-ended.md).

**Cost.** Up to seven more writers' names for each change of a file. A run makes up to 16 small requests for each of those that its beginning matches, and hashes each row once more.
A late row that is appended before the first run of this release still has the file sent whole.

**Tests.** `rows_that_are_appended_in_any_order_undo_no_correction`, `a_value_that_an_appended_row_revised_returns_only_if_that_row_is_removed`, and `tests/finds/import/appended_late_row_undoes_a_correction.py`.
