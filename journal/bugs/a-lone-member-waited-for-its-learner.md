# A lone member waited for its learner

**Found by** the simulator, in seed 540001297.

**How it showed.** A second node began to join a cluster of one, and was lost while it was still a learner. Writes went on, but the outputs of users' kinds stopped for as long as it was away and not evicted.

**Cause.** Runners were paired as soon as the roster had two nodes. A learner is in no quorum, so the cluster could save without it, but had no second juror.

**Fix.** Runners are paired only once a second node is in the quorums. The loss of a minority then always leaves two.

**Cost.** The copies are compared from a moment later in the join.

**Test.** `runners::a_lone_member_needs_no_learner_to_confirm_its_outputs`. Without the fix, 4 of its 20 seeds are late.
