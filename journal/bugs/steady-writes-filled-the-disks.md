# Steady writes fill the disks for good (open)

**Found by** a model tester of the operator's tools.

**How it shows.** Three nodes hold 16 to 20 MB in tables, on disks of 54 MB, and 3,000 rows a second are rewritten. Within a minute the disks fill in a checkpoint. No later one is saved, also after a restart.

**Cause.** Nothing after the floor can be deleted, and no checkpoint looks at the room that is left for the one that would raise the floor.

**Test.** `storage/steady_writes_fill_the_disks_for_good`.
