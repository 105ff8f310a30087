# A replaced total stayed unmarked

**Found by** a model tester.

**How it showed.** 0.4.0 gave a `register` another kind and source, and 0.5.0 made any edit. After 0.6.0 and version 7, a correction of the old dial neither counted nor was listed.

**Cause.** The trace that tells such a total was looked for only at the raise to version 6, and 0.6.0 did not know it.

**Fix.** The raise to version 7 looks for that one trace too, in graphs that a version before 6 has edited. The correction is then listed as `forgotten`.

**Cost.** As at the raise to 6, the mark is needless where a user has dated such a wiring back for all times.

**Tests.** `operator/total_that_0_4_0_replaced_ignores_a_correction`, which needs the real releases.
