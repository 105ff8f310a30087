# Rows without an identity can count twice, or half written

**Found by** reading the manual's own caveats. Each can be fixed only in part.

**Two files share a row** that has no time. Monday's sales `1, 2` and Tuesday's `4, 2` are the same bytes as two exports that overlap in the `2`.
One pair must give 9 and the other 7, so no rule is right for both. Refusing every repeated row would refuse nearly every second file, and needs a hash of each row for ever.
Files with all the same rows, or the same first row, are refused already. See `tests/finds/import/shared_undated_rows_count_twice.py`, which is expected to fail.

**Dated rows for a `sum` source** tell more, so overlapping exports are now refused. An import marks its first and last such row, and the spans of time around them. Another looks for its new rows in the spans that are marked.
That costs up to ten writers' names for each run with new rows. Two tills that report one value at one time are refused too, until `--all-new`.

A file that lies wholly within an earlier one has neither end. So an import also marks the hash of each period between its first and its last, at the shortest length that gives at most 256.
One equal period says little about tills with coarse times. So a new file is refused only if all of its inner periods are marked, and three rows are alike (`an_export_within_another_is_refused_but_not_one_that_only_has_rows_alike`).
That finds a day within a month, but not within a year (`--short`). To find every stretch, a mark of each row would have to be kept for ever. Refusing every short file within another's time would refuse other tills.
See `exports_of_dated_events_that_overlap_are_refused`, and `tests/finds/import/overlapping_events_count_twice.py`.

**Two holders imported one such file,** and each row counted twice. All that an import remembers is in writers' names, which the cluster keeps apart by holder.
Now the mark of a file's rows is shared by all who may write its first source, and the second holder is refused. This was first thought to open a hole. But such a holder can already put any value into that source,
must know every row to find or leave the mark, and stops nobody who adds `--all-new`. A file that has grown in between is not noticed: sharing the mark of its first row would refuse strangers' files that only begin alike.
See `tests/finds/input/two_holders_import_a_file_twice.py`.

**A half-written last line.** A file that ends in `81` of `812` is the same bytes as a whole one that ends in `81`. Some spreadsheets and editors save files without a last line break,
so refusing those, or leaving that line out, would be wrong for them. Waiting for the file to rest proves nothing, since a writer's buffer may be held for any time.
So the import looks for a process that has the file open for writing, and for growth since it read the file. It then leaves that line out, imports the others, and fails with the cause
(`a_last_line_without_a_line_break_waits_while_the_file_is_open_for_writing`, and `--open` of the script). It cannot see a writer that has closed the file, or one of another user, container or machine.
A growing file shows its writer's habit, though. A run that finds the last line ended marks the file's first two lines and that one. A later run leaves out a last line that is neither ended nor marked
(`a_last_line_without_a_line_break_waits_if_the_file_had_one_before`, and `--grown`). At a file's first import nothing tells.
One plain rule would close that: a last line without a line break counts only with a flag. It was not built. The manual of 0.2.0 forbade importing a file that is being written, and took whole ones without a last line break.
A job that keeps to it would lose a row and fail every night, until it adds the flag that takes the protection away again.
Then the next run revises such a reading, and refuses a file of other rows with the lines that differ. See `tests/finds/import/half_written_line_counts.py`, which is expected to fail without a flag.
