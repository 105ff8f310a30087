# A bid that could not win held up an election for 9.6 s

**Found by** the simulator: the scenario 11714273 (K21), and seed 25211665.

**How it showed.** After a run of faults, enough nodes were up and no write was acknowledged for 5 s.

**Cause.** Where an election needs nearly everyone, each round without a winner doubles a bid's time, up to 9.6 s, in case disks are slow. The candidate and those
who promised it answer no rival meanwhile. It sat that time out also when the nodes that it needed had died, had lost their disks, or had told it of a later term.

**Fix.** At each tick a candidate asks whether it would win if all promised who have neither refused nor gone silent. After 600 ms of no, it withdraws.
A node whose disk is slow still answers on its link, so it is waited for as before.

**Tests.** The regressions `a-bid-outlives-its-voters` and `an-outranked-bid-goes-on`, whose own seeds failed without the fix.
The first went from 18 failures in seeds 0 to 60 to none.
