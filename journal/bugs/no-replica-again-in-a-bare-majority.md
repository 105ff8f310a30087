# A node in a bare majority did not become a replica again: the simulator was wrong

**Found by** the simulator, in seed 23004028.

**How it showed.** Four machines are replaced, one is cut off for good, and the rest lose power twice. Six of eleven work, and 60 s later one of them is still no replica.

**Cause.** There was no majority. Two of the six had never joined, so four of nine members were in touch, and their status said so. The simulator does not know
whether a newcomer has joined, and means to count it only where it does harm. It counted all that were not well or none, and two that had merely lost power outweighed the dead.

**Fix.** It now also judges the rosters that have only the silent ones, and those and the ones that lost their disks. So it finds no majority here, mends the link, and the cluster must then recover. The node is unchanged.

**Tests.** `newcomers_that_lost_power_make_no_majority_for_members_that_lack_one` in `crates/sim/src/world/duty.rs`, and the regression `newcomers-are-no-majority`.
