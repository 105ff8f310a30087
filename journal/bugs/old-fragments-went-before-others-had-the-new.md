# A node deleted its old fragments before enough others had the new ones

**Found by** a model developer, by counting, and then shown in the simulator. It was not run on real processes.

**How it showed.** 24 nodes are drained to 12, and then to 11, so the history is cut again. Five nodes lose power as the new fragments are sent, and return. Five others are lost for good a quarter of a second later.
In 53 of 60 seeds the leader then found too little of old waves. The simulator's checks passed all the same.

**Cause.** On a disk without room for both codes, a node deleted the old one as soon as it had the new one itself. Of seven survivors, five had the old code, which takes six, and two the new.

**Fix.** Heartbeats tell up to which wave the history outlasts any minority of those that stay, in the new code. Nodes delete old fragments only up to there.

**Cost.** Both codes lie side by side for a moment longer, or until enough nodes are back.

**Test.** `history_that_is_being_cut_again_outlasts_a_minority`. None of the 60 seeds misses history now.
