# An overlap with an import by 0.2.0 counted twice

**Found by** a model tester of the fixes.

**How it showed.** 0.2.0 imported events 0 to 9. After the upgrade that import was run again, and then one of events 5 to 14. The sum was 20.

**Cause.** The marks of the first and last rows were left only before a new batch, and the repeat had none.

**Fix.** Any run that finds all its rows saved leaves the marks that are missing. A file that is not imported again after the upgrade has none, as the changelog says.

**Test.** `tests/finds/import/overlap_with_an_import_by_0_2_0_counts_twice.py`.

**Left then, and closed by [the note](../imports-from-a-note.md).** That script with `--not-again`: 20 for 15.

**Still open.** A continued file that grows into another old import's events: 15 for 10 in `import/continued_import_overlaps_an_old_one`, which is expected to fail.
0.2.0 recorded neither the events nor their times outside that other import's name, so nothing tells them from events that the file gained before the upgrade.
Those must count without a flag, as `import/file_imported_by_0_2_0_cannot_grow_after_35_days` demands, so a rule on the file and its records fails one of the two.
