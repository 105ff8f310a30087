# A run of edits starves a backup (open)

**Found by** a model tester of the core.

**How it shows.** While edits come less than 400 ms apart, a backup waits, and fails after two minutes.

**Cause.** A backup needs a checkpoint that is not a change's. That waits 400 ms from the start of the last one, and each change starts the time anew.

**Not tried.** A wanted checkpoint could go ahead of the next change.

**Test.** `record/edits_starve_a_backup`.
