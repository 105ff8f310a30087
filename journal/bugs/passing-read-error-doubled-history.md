# A read error that passed doubled the history on its disk

**Found by** a model tester of the fixes.

**How it showed.** Reads failed on one node for over 10 s. Afterwards it had 15.9 MB of segments in place of 7.9 MB.

**Cause.** The segments were given up and refilled, but stayed until their waves expired. So did segments that had rotted.

**Fix.** A damaged segment is deleted once the floor has passed it, and the node has no gap up to the last block that may name its blobs.
Until then it is still read, since it may hold the last copy. A record that was under way when its segment was given up now counts as damaged too.

**Test.** `a_damaged_segment_goes_once_a_refill_has_replaced_it_and_no_sooner` in `log/store/tests.rs`, and `storage/passing_read_error_doubles_history`.

**Left.** By reading: the intact neighbours of a damaged stretch are refilled with it and stay, since later blocks may name their blobs.
