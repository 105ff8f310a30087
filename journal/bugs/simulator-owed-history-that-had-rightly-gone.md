# The simulator demanded history that had rightly gone

**Found by** the simulator.

**How it showed.** Four nodes with crowded disks let go of history. Seven more joined, and the simulator then called the missing history a
violation (seed 11728793).

**Cause.** The check judged by the present share of crowded disks. The history had gone before the join, as the statuses at 5.85 s and 5.89
s show.

**Fix.** The check now excuses waves from before the last moment at which room lacked. Later waves are owed as before. This changes a check,
and not the node.

**Test.** `scenarios/regressions/join-after-crowding.toml`.
