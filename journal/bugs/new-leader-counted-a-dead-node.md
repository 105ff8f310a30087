# A new leader counted a node that had long been dead

**Found by** the simulator's check `truthful`, in its first hundred seeds.

**How it showed.** A node lost power while there was no leader. Six seconds later, the new leader's first view called it a replica, and `can_lose` was 3 of 7.

**Cause.** A new leader gives the nodes that were up in its last view a moment to answer, and took over their footing from that view.

**Fix.** It takes over only the footing of those that have promised. The others are no replicas until they report.

**Cost.** A node that was slower than the quorum shows as catching up until its first report.

**Test.** `drawn_scenarios` in `crates/sim/tests/cluster.rs`, by seed 9. The check is in `crates/sim/src/world/truth.rs`.
