# A new leader dropped live runners

**Found by** a model tester of busy clusters.

**How it showed.** Two of five nodes stuttered for under a second while the leader was killed. The next leader took both runners from up to nine large cells.

**Cause.** It took every cell from nodes with symptoms at once, in the belief that runners start again with each term. They do not.

**Fix.** It only marks those nodes as slow. Placement then moves their cells like any others: within the budget, and with the old runner until the new one has caught up.

**Cost.** None was measured.

**Test.** `runners::a_new_leader_drops_no_live_runner` in the simulator's tests.
