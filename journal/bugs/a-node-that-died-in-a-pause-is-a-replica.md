# A node that died while most were paused was called a replica

**Found by** the simulator, in seeds 77100460 and 23005314.

**How it showed.** Most nodes are paused for 9 s, and one of them never runs again. For half a second after the others go on, they are ready and call it a replica. No value is wrong.

**Causes.** There were two.

1. A leader holds the time in which it stood still against nobody, so that it moves no work for its own fault. The status was made from that same verdict.
2. A node that had stood still read a heartbeat that had waited for it, and took it for news. The leader itself might be the one that was gone.

**Fix.** The leader keeps the time at which each node last answered, with nothing excused. One that has not for 2 s keeps its work until its time-out, but no status calls it up or a replica.
A node that has stood still for 2 s is not ready, and tells nothing of the others, until a heartbeat comes 200 ms or more after it went on.

**A first fix fell short.** It had only the first half. The shrunk scenario went from 275 failures in 400 seeds to none, but seed 23005314 still failed.

**Cost.** After such a pause `/readyz` passes up to 400 ms later. Requests are served as before.

**Tests.** `tests/finds/record/paused_cluster_counts_a_dead_node.py`, and the regressions `dead-in-a-pause` and `old-heartbeat-after-a-pause`.
