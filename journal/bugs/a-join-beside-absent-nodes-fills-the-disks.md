# A join beside absent nodes fills small disks (open)

**Found by** a model tester of the fixes.

**How it shows.** Five nodes have disks of 4.5 times their share, and two are down. One joins, and the three disks fill. No write is taken after the two are back, or after a restart of all. It held at 5.5 times.

**Cause,** by reading and from logs. While a renewal is put off, `Leader::space` takes the state for 0, so no room is kept. The join's checkpoint writes whole copies and leaves the floor where it was.

In 3 of 16 runs, two deaths just as a whole checkpoint began also stopped checkpoints for the 30 to 60 s that were watched. Three disks then count as failing, which keeps `k` at 1.

**Not tried.**

**Tests.** `storage/new_node_beside_absent_ones_fills_the_disks`, `storage/two_deaths_in_a_checkpoint_fill_the_disks`.
