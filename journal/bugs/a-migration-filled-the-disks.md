# A migration filled the disks for good

**Found by** a model tester of the operator's tools.

**How it showed.** One migration of the whole state, on disks of 3.5 or 5 times its size, was refused or never answered. The disks stayed full and writes stopped.

**Cause.** Both twins stored each transfer, and the leader then stored the patches. Nothing checked the room. On the smaller disks the transfers of the first hold filled them, within 0.3 s.

**Fix.** A hold has [an allowance](steady-writes-filled-the-disks.md), which leaves room for a whole checkpoint. Runners tell the size of a large transfer before they store it.
The leader allows all of them or none, each to one twin, and checks the patches too. If they do not fit, it takes a whole checkpoint where that frees anything, and tries once more.
Otherwise the change gets 429 "disks are full". What a hold that was given up has stored goes with the next whole checkpoint.

**Test.** `storage/migration_fills_the_disks_for_good`: refused on disks of 3.5 times the state, and applied with `TIMES=5`.

**Cost.** If the twin that was allowed a large transfer dies, the hold is given up and tried again.
