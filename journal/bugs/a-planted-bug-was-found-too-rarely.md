# The test of planted bugs missed `AnchorLags` now and then

**Found by** a run of CI.

**How it showed.** `each_is_found_within_a_thousand_seeds` failed on one commit, and passed on the next.

**Cause.** The test is deterministic, but any change of the node shifts every seed's timing, and so draws the thousand seeds anew. Only
5 of them showed this bug, so about one commit in 150 had none. It needs a node that returns to a copy from the last seconds, while
those that know more are away, which only the pattern "old copies beside laggards" aims at.

**Fix.** That pattern is drawn for 24 seeds in 100, not 8. Then 10 of the thousand showed it, which leaves one commit in 20,000. The
test's seeds and demands are the same.

**Left.** The three other rare ones were counted too: `BlobOfferedUnsaved` shows in 7 seeds, and `OldBlobsNotRenewed` and
`EarlierRunnersForgotten` in 8 each. Together they will be missed by about one commit in 600.
