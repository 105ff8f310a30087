# Files that correct a reading back were misjudged

**Found by** reading the code (1), and by a model tester of the connectors. All concern [the marks of returns](checks-of-import-misjudged.md), such as 5, 7, 5 for one reading.

An older file undid a correction:
1. **It came from another holder of a token,** who did not see the marks. They are now shared by all who may write the source, unless its name has over about 200 bytes.
2. **It lacked an older row,** so 5, 7, 5 was not known after 3, 5, 7, 5. A return now leaves a mark of the values from each on that comes again, and is looked up by the longest.
   In a whole log that one cannot have come before.
3. **It was a mirror that still owned the 7,** since the log's 5, 7, 5, 7 had changed nothing. A file with a new return now takes over the value that it ends with.

A correction back was left out:

4. **Its earlier rows were estimates.** Rows of any quality now count among a reading's values.
5. **The file had grown from 5 to 5, 7, 5,** and its last row seemed to say nothing new. It is now sent if a row between them differs.
6. **The run was killed, and repeated from another path.** The mark had been left before any row. It now comes after them.
   So if a run is killed between its row and its mark, and 7 is written before the next, another file with those rows undoes that.

**Left then, and closed by [the note](../imports-from-a-note.md).** 0.2.0 left no marks, so a return that it imported counts as new once more, and undoes a 7 that was written since. It did so itself.
Nothing tells those rows from a new return (`return_imported_by_0_2_0_undoes_a_correction.py`).

**Cost.** A reading that goes to and fro 17 times leaves up to 120 marks. Each run looks up each reading that ends with a return.

**Tests.** `another_holders_older_copy_of_a_reading_that_returned_undoes_no_correction`, and in `tests/finds/import`: `known_return_undoes_a_correction.py` and `correction_back_is_left_out.py`, each with its flags.

**Left then, and closed by [the note](../imports-from-a-note.md).** `import/killed_return_undoes_a_correction` showed what was left of 6: 5 for 7. The mark did not come with its row, so a kill later in the run does it too.
