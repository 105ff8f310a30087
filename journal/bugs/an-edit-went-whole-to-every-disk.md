# An edit's block went whole to every disk

**Found by** a trial on 150 small machines.

**How it showed.** An edit held alarms up for 7 s. The leader sent 167 MB in one second, for a block of 2.2 MB with the new program, and its core was then full for 6 s.

**Cause.** A block's *k* follows from how many members have synced something in the last 450 ms. An edit's hold took longer than that, so none had, and *k* was 1. The block was late, so it was sent again, whole and straight to each member.

**Fix.** If no majority has synced lately, that says nothing about any one node. A large block is then coded for the members that are level with the majority. Small blocks keep the old rule, since their copies are cheap and need the fewest disks.

**Numbers.** On 40 simulated nodes whose disks all stall for 0.9 s, the leader sent 47 and 54 bytes for an update in two seeds, and now 32 and 28. Without the stall it sends 26. The longest wait is the same.

**Test.** `lateness::disks_that_all_stall_get_no_whole_copies_of_large_blocks`.
