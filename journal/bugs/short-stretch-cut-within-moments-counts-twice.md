# A short stretch that is cut within its end moments counts twice

**Found by** a model tester of the connectors, in 4 of 838 drawn stretches. **Open.** The manual promises a refusal from three moments on.

**Cause.** Where moments have several rows, a stretch is known by its whole periods alone, and those must hold three rows (`ALIKE_MIN`). One of three or four moments that lacks rows at both ends may have fewer.

**Not tried.** A lower limit would refuse a second till's file for one or two rows that are alike, which [was itself a bug](stretches-of-events-were-misjudged.md). Telling the two apart takes a mark for each row of a period's first and last moment, and nothing bounds those.

**Test.** `tests/finds/import/short_stretch_cut_within_moments_counts_twice.py`, which is expected to show it.
