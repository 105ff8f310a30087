# Rows without an identity can count twice, or half written

**Found by** reading the manual's own caveats. The first two cannot be fixed, and the third only in part.

**Two files share a row** that has no time, or is for a `sum` source. Monday's sales `1, 2` and Tuesday's `4, 2` are the same bytes as two exports that overlap in the `2`.
One pair must give 9 and the other 7, so no rule is right for both. Refusing every repeated row would refuse nearly every second file, and needs a hash of each row for ever.
Files with all the same rows, or the same first row, are refused already. See `tests/finds/import/shared_undated_rows_count_twice.py`.

**Two holders import one such file.** All that an import remembers is in writers' names, which the cluster keeps apart by holder so that none can use or block another's.
A mark that both could see would let one holder stop the other's import, or learn what it holds. See `tests/finds/input/two_holders_import_a_file_twice.py`.

**A half-written last line.** A file that ends in `81` of `812` is the same bytes as a whole one that ends in `81`. Some spreadsheets and editors save files without a last line break,
so refusing those, or leaving that line out, would be wrong for them. Waiting for the file to rest proves nothing, since a writer's buffer may be held for any time.
So the import looks for a process that has the file open for writing, and for growth since it read the file. It then leaves that line out, imports the others, and fails with the cause
(`a_last_line_without_a_line_break_waits_while_the_file_is_open_for_writing`, and `--open` of the script). It cannot see a writer that has closed the file, or one of another user, container or machine.
Then the next run revises such a reading, and refuses a file of other rows with the lines that differ. See `tests/finds/import/half_written_line_counts.py`.
