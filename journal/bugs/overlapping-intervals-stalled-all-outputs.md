# Overlapping intervals stalled all outputs

**Found by** a model tester.

**How it showed.** 3,840 intervals with one end held outputs for 18 s.

**Cause.** Each interval looked at all that it overlaps.

**Fix.** Once a reading overlaps more than 64, its key's readings are only stored. After the wave's writes, one pass in order of rank decides which count. An index by time was not built: many long intervals over many short ones would still meet them all.

**Cost.** One sort of the intervals around, in such a wave.

**Tests.** `intervals_that_all_overlap_come_and_are_withdrawn`, and the sources' model test with a limit of 3.
