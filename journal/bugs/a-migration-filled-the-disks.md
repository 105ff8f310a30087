# A migration fills the disks for good (open)

**Found by** a model tester of the operator's tools.

**How it shows.** One migration of the whole state, on disks of 3.5 times its size, is refused after three holds. The disks stay full and writes stop.

**Cause.** A hold stores further copies of the state, and nothing checks the room first.

**Test.** `storage/migration_fills_the_disks_for_good`.
