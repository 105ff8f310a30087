# A refill was cut several times

**Found by** a script on 32 nodes. To refill 120 MB, the leader received three to ten times that.

**Cause.** Members finish their stretches in any order, and the node took an earlier stretch for a repeat and dropped it. One failed stretch, any new roster, or members that seemed slow called off all stretches,
and the leader then read for itself.

**Fix.** Only waves that the node has gathered are repeats. A stretch is tried by three members, and waits for one that is busy or slow. The leader now receives under 100 MB, and the refill takes 11 s where it took 25.

**Tests.** `the_stretches_of_a_refill_may_come_in_any_order`, and `backfill::errands::tests`.
