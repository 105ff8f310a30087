# Lossy nodes and two partitions cost over 2 s

**Open.**

- **Found by** the simulator, in seed 14201125 of `coded-for-lossy-nodes`. The other 299 seeds that were run pass. That one passed too, until a change of replays shifted its timing from the first second on.
- **It shows** as a sink that waits for over 2 s after a bare majority of five is back, four of whom have broken links.
- **Cause, from its log:** the first bid lacks one promise, and the next begins 0.7 s later. The new leader then takes 0.65 s to call the lossy nodes down, and only then moves their cells.
- **No fix was built.**
- **Test:** `cluster::regressions` still runs the seed, and accepts only this failure of it.
