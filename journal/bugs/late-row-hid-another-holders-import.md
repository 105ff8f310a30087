# A late row hid another holder's import

**Found by** a model tester of the connectors. One holder of a token imported 40 dated sales. The file gained two rows, one a second late, and another holder imported it: 82 for 42. 0.2.0 does so too.

**Cause.** [The marks of where a file ended](checks-of-import-misjudged.md) held its rows sorted by time, and the late row fell among the earlier ones.

**Fix.** They are also left and looked up for the rows in the order of their lines. The order by time stays, for a file that grows at its top or meter by meter.

**Failed attempt.** That order first held only the dated rows without identity. A model tester of the fixes then showed that two sites' files of different readings and one equal fee looked alike, and the second was refused.

**Open,** found by a model tester of the fixes. Other rows can now hide the events. A file with an undated level in its first line leaves no marks in either order. One whose section of readings
grows above its events no longer begins with the old file. In each case 40 sales counted twice, and the failed attempt refused them. `other_holder_counts_a_mixed_file_twice.py` failed until imports went by [a note](../imports-from-a-note.md).

**Cost.** A file that is not in order of time leaves about four more marks for each run with new rows.

**Tests.** In `tests/finds/input`: `other_holder_counts_a_file_with_a_late_row_twice.py` and `two_sites_with_one_equal_event_are_refused.py`.
