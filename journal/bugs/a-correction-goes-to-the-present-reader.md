# After a meter is moved, a correction goes to the wrong bill

**Open.** Found by a model tester of changes.

**How it shows.** A reading of 1,000 is billed to a. The meter moves to b, and the reading is corrected to 100. The bills are 2,000 and −1,800, for 200 and 0. Their sum is right if they have one price.

**Cause.** A change goes to a source's present readers, and an input has no dates.

**What a fix needs.** The old reader must go on getting the source's readings from before the move. So a graph must keep retired inputs, placement must route them, and the tallies, which add up many sources
before any reactor sees them, must be split by the time for which each was an input. No code was written for that.

**Ruled out.** A new reader that ignores what is dated before the move would hide the negative bill, and leave the correction out of both.

**Test.** `tests/finds/changes/correction_goes_to_the_new_feeder.py`.
