# The scenario of a slow replay ended in a quarantine in one seed of five

**Found by** the author of the fixes of storage, when one of the test's six seeds turned.

**Cause.** The simulator's reactor is to be slow over the waves from before its process began, and told them by their time. Clocks are up to 20 ms
behind, so the first new wave could bear an earlier time. To take twice the time-out in a new wave is rightly quarantined.

**Fix.** The simulator allows for the scenario's skew. The scenario, its seeds and its check are as they were.

**A wrong guess.** That the wave had queued before the runners started. Giving those waves the longer time too changed nothing: 58 of 300 seeds.
