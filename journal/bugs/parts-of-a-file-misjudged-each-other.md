# Parts of a file, and its paths, misjudged each other

**Found by** a model tester of the clients, who attacked [the fix for parts](unchanged-file-undid-a-correction.md). That fix had caused the first two.

**How it showed.**
1. A file was imported whole, edited and imported with `--only`, put back, and imported whole. The last run sent nothing, and the edit stayed.
2. An unchanged file undid a correction when it was named by a path at which yesterday's file had been imported.
3. A file imported one column at a time, with `--column` and `--ignore`, undid corrections at every run.

**Cause.** Changes were noted for each path and `--only`, by the file's first reading. So overlapping parts did not hear of each other, parts made
by other flags looked like changes, and nothing said whether a change came before a part's last run or after it.

**Fix.** Each path has one list of versions, by the hash of the file's bytes, whatever the flags. Each part stamps its runs, and waves put the two in order.
A part is sent whole if, since its last run, another version was sent whole or was taken back. Mere growth is neither. A path counts both as given and
with its links followed. Columns left out with `--ignore` make a part, as `--only` does.

**Wrong guesses.** Noting every whole sending made two parts of a growing file set each other off for ever, on paper. Noting none that a version had caused
missed an edit that came a second time. So only a part's first run, a changed part and a file that was put back are noted.

**What is left.** The cluster keeps only hashes for an import, and cannot be asked for a meter's reading at a time. So a run cannot learn which readings it shares with another.
- A part of a copy in another folder is noticed only if it begins at one of this file's readings: see `put-back-in-another-folder-was-skipped.md`.
- A file that was edited before its end, or renamed, is sent whole, and undoes corrections that have no higher revision. So are the other parts, once, after a part's first run on a version that they never see.
  Sending only the edited rows needs a hash for each row: as writers' names, 40 bytes for ever for each reading. Hashes of batches or times would narrow it and not end it.
  Nor can a run get the old rows back to compare them: the log needs an admin's token, `explain` one that reads all, and both keep only recent waves.
  Refusing each edited file until a flag is given would stop every job that follows the manual, as a run cannot learn whether there is a correction.
  That was built and taken out again. It stopped three tests of documented use that have no correction before the refusal, and held back the file's new rows too. The only way on, `--all-new`, undoes the correction all the same.
  And an export that drops its oldest row passes for a new file: it was not refused, and gave 902 for 11.
  The fix came later, in the source's memory of its readings: see `edited-file-undid-a-correction.md`.

**Cost.** About ten writers' names for a file, two to four for each change of it, and about 30 small requests for each run.

**Tests.** `a_file_that_is_put_back_undoes_what_an_overlapping_part_sent`, `a_growing_file_undoes_no_correction_by_whichever_parts_and_paths_it_is_imported`,
and `tests/finds/clients/import_*.py`.
