# The new checks of `import` misjudged plain files

**Found by** a model tester of the fixes. Earlier fixes of this release caused 1 to 5.

1. **A newer export could not correct a reading back.** After a file with 5, 7, one with 5, 7, 5 left 7, as its 5 was a former value.
   To the source that looks like a file with 5, 7 after one with 5, 7, 5. So each row that returns to a value now leaves a mark of its reading's values so far.
   A file whose last return has no mark yet first tells the values that it replaced, with `insists`. If one of them stands, it counts as that file's own, which it may take back.
   Sending the row itself with `insists` would have undone a write. Marks are kept for a reading's first 17 values in a file.
2. **Nodes of 0.2.0 took replaced values for updates,** so a file with a reading and its correction ended at the reading. The import now tells only nodes that tell two senders' batches apart, which came with the same release.
3. **An unchanged last line was called half written,** if the line before it was edited and the line break dropped. Its mark now holds only that line, and how many lines read like it.
4. **Two tills that were closed on the same days lay "within" each other,** as ends that differ were ignored. If each period of a file has one row, no stretch can cut one, so the ends must now match too.
5. **Imports that run together wait for each other's marks.** 32 files of 200 events, 16 at a time, took 7.0 s against 0.4 s on 0.2.0. The look-up of a file's own periods now comes before its turn.
   Their writing stays within it, since a file that lies within another would otherwise count twice. See [what was taken out later](import-made-needless-round-trips.md).

1 had [gaps](returns-to-a-value-were-misjudged.md), and so had [4](stretches-of-events-were-misjudged.md).

6. **Another holder saw only the mark of all of a file's rows,** so once the file had grown, its earlier rows counted twice. A dated file now also leaves shared marks of where it ends, about four for each run with new rows.
   Another holder's file of that name is refused if it begins with all those rows (`another_holder_cannot_count_the_first_events_of_a_grown_file_again`).

**Left then, and closed by [the note](../imports-from-a-note.md).** 6 remained for a file that is renamed too, and for rows without times (`tests/finds/input/two_holders_import_a_file_twice.py --grown`).
Two gateways that each log a 1 for every pulse have files that begin with each other, and 0.2.0 counts both. No rule can tell that from one file that has grown.

**Tests.** `a_newer_export_may_return_to_a_value_but_undoes_no_later_correction`, and in `tests/finds/import`: `import_checks_misjudge.py` and `import_into_0_2_0_undoes_own_correction.py`.
`imports_together_are_slow.py` judges only speed, and is run by hand.
