# A new leader waited for a drained dead node

**Found by** reading. Only the leader's memory said that a node was drained while it was away. After an election, the drain could wait for that node's history until `evict_after_s`.

**Fix.** From version 5 on, the drain's block and each checkpoint's last block list those nodes.

**Test.** `the_next_leader_does_not_wait_for_one_that_was_drained_while_it_was_away`.
