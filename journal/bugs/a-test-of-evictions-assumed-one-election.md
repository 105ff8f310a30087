# A test of evictions failed now and then

**Found by** CI, in one run of three.

**How it showed.** In `evicted_nodes_stay_in_sight_until_they_return_or_are_dismissed`, `wavefront status` failed just after a restart of all nodes, though
one of them had been ready. Three copies of those steps, run side by side on four cores, showed it again in the tenth round of one. Its logs have a leader elected
20 ms after the start, "a later term has begun" 200 ms later, and the next leader 90 ms after that. A script that restarted a release build 175 times did not show it.

**Cause.** The test took the first ready node for the end of the restart. Two nodes can elect a leader while the third has promised a later term. It may
not follow that leader, so one more election is needed, and for that moment no node is ready. The status was right, and the pause is within the promised limits.

**Fix.** The test waits until every node is ready, and so follows the same leader. It then asserts the same as before, and the count at once in place of in a loop.

**Cost.** None. The product is unchanged.
