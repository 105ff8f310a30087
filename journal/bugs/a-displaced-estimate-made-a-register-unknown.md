# A displaced estimate made a register unknown

**Found by** the simulator, in seed 1044.

**How it showed.** A dial had an estimate, then over `remember` undated updates, and then a lower actual reading. Its `register` was unknown for good, where 0.6.0 had a value.

**Cause.** The source looked for an estimate's next reading among the dated ones alone, and so changed a time that the track could no longer put in order. The raise to version 7 did the same by giving such an estimate another grade.

**Fix.** An estimate keeps its verdict once an undated update that is no longer kept lies between it and its next dated reading, as it does once it has expired. The track has offset it by then. A change of its grade alone is left out without harm.
The oracle had been made to allow the error. It now works out which undated update is the last that is not kept, and demands the value.

**Tests.** `estimates::an_estimate_behind_undated_updates_that_are_not_kept_leaves_its_register_known`.
