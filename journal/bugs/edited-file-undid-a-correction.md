# An edited, renamed or shortened file undid a correction

**Found by** reading the manual's own caveats.

**How it showed.** A file with 900 was imported, and that reading was corrected to 9 by hand. Another row of the file was edited. The next import put the 900 back, and ended with 0.

A model tester of the connectors showed it with no edit too: one lagging meter makes a growing export pass for an edited one (`import/lagging_meter_undoes_a_correction.py`).

**Cause.** Such a file is sent whole, and among equal revisions the latest value stands. Only the source can know that a reading was corrected, and it kept just the last value.

**Fix.** Under rules 3, a source keeps the former values of each corrected reading, and which file gave the one that stands. An import's batches name their file, by a hash of the import's name and the path.
A row with a former value is set aside as `corrected`, unless its file gave the value that stands, or `--all-new` insists. The import lists those rows and succeeds, so a nightly job goes on.
Plain writes are as before. A higher revision drops the former values, since it keeps them out by itself. The file is no part of a batch's digest, so imports of 0.2.0 still resume.

**Wrong guesses.** Marks of the file cannot tell which row changed, and refusing edited files broke documented use: see `parts-of-a-file-misjudged-each-other.md`.
Keeping out every former value would stop a file from taking back its own edit. Counting these rows with the others that are set aside would raise an alert, and push lost readings off the list.

**Gaps in that fix,** found by a model tester of it. Their scripts are in `tests/finds/import`.
- The import looked for each row among all that were listed for its time, so 80,000 rows that were left out took 29 s. It now looks them up by meter and wave (`left_out_rows_slow_imports.py`).
- `--all-new` put nothing back in a file that also has rows without identity, as that is never sent whole again. Now its readings that were left out are sent apart (`all_new_puts_nothing_back_in_a_mixed_file.py`).
- All files that came through one pipe passed for one. A pipe is now known by its bytes, so taking back its own edit needs `--all-new` (`older_copy_undoes_a_correction_in_a_file.py --piped`).

**A correction within a file.** Only the correction was sent, so the source never learnt the old value, and an older copy brought it back (`older_copy_undoes_a_correction_in_a_file.py`).
The import now sends such values afterwards, in batches marked `is_replaced`. The source only adds them to the former values (`a_correction_within_a_file_stands_until_that_file_takes_it_back`).
Sending both as updates would have changed the batches by which earlier imports are known, and could have undone a later correction. The cost is a third field in `Updates`, and the memory of those values.

**What is left.** Corrections from before the upgrade left no former value. That is one reason why the importer keeps its marks. The other is that they spare a growing file from sending rows that its source has forgotten.

**Cost.** Two fields in gRPC's `Updates`, 10 bytes in the log for each run of an import's batch, and a second look-up for each reading that is not the newest int of a low key. Speed was not measured.
A corrected reading keeps up to 16 former values. Past that, every other file's value for it is kept out. A file that is put back at another path needs `--all-new`.

**Tests.** `a_file_that_is_edited_renamed_or_cut_undoes_no_correction_and_says_so`, `a_file_takes_back_no_correction_but_its_own_even_of_a_reading_that_waits`, and `tests/finds/import/edited_file_undoes_a_correction.py`.
The model of `rows_that_are_appended_in_any_order_undo_no_correction` changed: it let an appended row bring back a value from before a correction, and later still one that the file itself had corrected before it was sent.

**Left then, and closed by [the note](../imports-from-a-note.md).** `import/correction_on_0_2_0_is_undone_by_an_edited_file` showed what was left: 902 for 11.
