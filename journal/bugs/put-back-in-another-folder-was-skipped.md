# An import left a copy's edit in place, and said nothing

**Found by** the model that fixed `parts-of-a-file-misjudged-each-other.md`. The fix in `unchanged-file-undid-a-correction.md` caused it.

**How it showed.** A file was imported whole, an edited copy in another folder with `--only`, and the first again. That run ended with 0, and the edit stayed.

**Cause.** Parts heard of each other only at one path.

**Fix.** A part that is sent whole stamps its first reading. A later run of that name looks for such stamps among its own meters, and then among their readings.
If one came from another path, with other bytes and other `--only` or `--ignore`, the run sends its new rows and fails once, naming `--all-new`.
It does not send the file again by itself: the copy may have been a correction, and the same commands are given in both cases.

**Wrong guess.** Stamping only where a path's versions note a rewrite missed an edited part that was sent whole for another reason too.

**What is left.** A copy whose part begins at a reading that this file lacks is not noticed. That needs memory for each row.

**Cost.** About five more writers' names for a file. If a name has parts, the first run after one was sent whole makes a request for each meter, and for each row of that part's first meter.

**Tests.** `an_unchanged_file_says_so_if_a_part_of_a_copy_elsewhere_may_have_changed_its_readings`, and `tests/finds/import/put_back_in_another_folder_is_skipped.py`.
That script first asked that the run take the edit back unasked, which would undo a correction. It now asks for each run's exit status and total, and for the line and the flag in the message.
