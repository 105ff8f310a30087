# `--all-new` put nothing back after 35 days

**Found by** a model tester of the fixes.

**How it showed.** A mixed file's reading was left out, so as to undo no correction. 36 days later `--all-new` succeeded, and the value stayed.

**Cause.** The batch's receipt was gone, so its wave was not known, and its rows were not looked up among those left out.

**Fix.** Such a row is looked up in all the waves that its batch may have had. The entry may be another file's, but a reading that is put back needlessly still counts once.

**Test.** `tests/finds/import/all_new_puts_nothing_back_after_35_days.py`.
