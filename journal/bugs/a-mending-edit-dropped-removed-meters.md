# A mending edit dropped removed meters

**Found by** a model tester.

**How it showed.** `edit --from` took a period from 21 to 1 if 0.3.0 had removed a meter, and from 301 to 1 after undated updates of 0.2.0.

**Cause.** It made each period equal to its kept facts. A bill also stopped repricing the amounts that only its old ledger had.

**Fix.** In the upgrade's wave each total tells what earlier releases *misplaced*: each kept rise at its end, less the same rise spread. A bill prices both.
A period from before the last old edit keeps only that as the balance to drop. Working it out at the edit would be wrong after late readings, and a second edit would apply it again.
An edit that rewires a sum for such a time still counts as a description, or else it would count an old input twice.

**Wrong turn.** The first fix let the period find the rises among its input's pieces. But a bill or a sum passes on more than eight pieces by quarter hour, and those are no rises.
So it found none and mended nothing, and its tests had too few readings to show that. Nor does a priced rise tell what it cost at its end.

**Cost.** The upgrade's wave has two more pieces for each kept rise, if the old cluster was ever edited or began on 0.2.0. In those periods the edit no longer mends other errors of earlier releases.
[Some periods still lose a removed meter](../what-edits-still-get-wrong.md#what-no-mending-edit-can-tell).

**Tests.** `upgrades::mending` in the graph crate, `operator/mending_edit_drops_a_removed_meter` and `operator/invoices_of_0_3_0_are_mended --edited`.
