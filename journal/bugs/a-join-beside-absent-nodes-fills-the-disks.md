# A join beside absent nodes filled small disks

**Found by** a model tester of the fixes.

**How it showed.** Five nodes have disks of 4.5 times their share, and two are down. One joins, and the three disks fill. No write was taken after the two were back, or after a restart of all.
In 3 of 16 runs, two deaths just as a whole checkpoint began also stopped checkpoints for the 30 to 60 s that were watched.

**Cause.** While a renewal was put off, `Leader::space` took the state for 0, so a checkpoint could write any amount. And a checkpoint kept its allowance when members went,
though each of the rest then got whole copies. Full disks count as failing, which kept `k` at 1.

**Fix.** A renewal that is put off keeps room like any that awaits members. On each tick the leader checks what a checkpoint has been allowed against the present `k`, and gives it up if it no longer fits.

**Cost.** On such disks, writes get 429 until the others are back.

**Tests.** `storage/new_node_beside_absent_ones_fills_the_disks`, `storage/two_deaths_in_a_checkpoint_fill_the_disks`.
