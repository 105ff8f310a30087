# A played import refused a file that had only grown

**Found by** a model tester of the newcomer's path.

**How it showed.** A file for a `sum` source ended with three rows of one time, was played, and got more rows of that time. Every later run said that its rows differed.
A file of readings was sent whole instead.

**Cause.** A played batch has all rows of its time. A later run looked only for the whole time, or a power of two.

**Fix.** It also tries every size below 256. A larger batch that ends the file first leaves its size in two marks, so finding it takes a few hundred look-ups and not a try for each row.
A file that ends before its imported rows do is refused too, as the manual says. It had passed if it ended with a batch.

**What is left.** An earlier release left no such marks, so its last played time cannot grow if it had 256 rows or more.

**Cost.** Up to 255 more requests before a file is found to have changed.

**Tests.** `a_played_file_may_grow_within_its_last_time`, `a_file_whose_last_rows_were_removed_is_refused` and `tests/finds/newcomer/played_import_refuses_a_grown_file.py`.

**Left then, and closed by [the note](../imports-from-a-note.md).** `import/file_played_by_0_2_0_cannot_grow` showed what was left.
