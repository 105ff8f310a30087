# A mending edit dropped removed meters

**Found by** a model tester.

**How it showed.** `edit --from` took a period from 21 to 1 if 0.3.0 had removed a meter, and from 301 to 1 after undated updates of 0.2.0.

**Cause.** It made each period equal to its kept facts. A bill also stopped repricing the amounts that only its old ledger had.

**Fix.** For periods from before the last old edit, the upgrade's wave notes only what spreading the kept rises changes, and the mending edit applies just that.
Working that out at the edit would be wrong after late readings, and a second edit would apply it again. A priced rise does not tell what it cost at its end, so there the bill says which times it cannot restate.
An edit that rewires a sum for such a time still counts as a description, or else it would count an old input twice.

**Cost.** Fewer periods are mended: see the table in `docs/backup.md`. A period of billed rises still loses a whole bill that it no longer follows, or a meter that the bill's ledger had forgotten.

**Tests.** `upgrades::mending` in the graph crate.
