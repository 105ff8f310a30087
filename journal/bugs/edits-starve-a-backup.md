# A run of edits starved a backup

**Found by** a model tester of the core.

**How it showed.** While edits came less than 400 ms apart, a backup waited, and failed after two minutes.

**Cause.** A backup needs a checkpoint that is not a change's. That waits 400 ms from the start of the last one. Each change started the time anew, and was also taken for the wanted checkpoint.

**Fix.** The wish stands until such a checkpoint is saved. If the latest checkpoint is a change's, the next change waits for the wanted one, which begins at once. So the two take turns.

**Cost.** An edit beside a backup may wait for one checkpoint.

**Test.** `record/edits_starve_a_backup`. The backup took 0.2 s.
