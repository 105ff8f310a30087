# A minority on old images lost an acknowledged write

**Found by** a model tester of the restart rule. The guarantees had it as an assumption.

**How it showed.** Six of 11 nodes saved a write. Five of those rebooted on images from before it, anchors and all, and the sixth was
away. With the other five they elected a leader, and the write was gone for good.

**Cause.** From 10 nodes on, `old_images_max` was by default a minority less a tenth of the members, so that a tenth could stay dead after
a power cut. The ten nodes that run cannot tell the two cases apart: their folders and anchors are the same in both. So no rule can
stall in one and go on in the other.

**Fix.** The default is the whole minority at every size. A stall is better than a loss.

**Cost.** A power cut that leaves any machine dead waits for one `recover --vouch`, at every size, unless the operator has lowered the setting.

**Tests.** `tests/finds/restart/old_images_lose_a_write.py`, `by_default_restarted_ones_prove_nothing_unless_all_answer` in `rules.rs`, and
the two tests that begin with `by_default` in `restarts.rs` and the simulator's `cluster.rs`: a stall, one vouch, and nothing lost.

The tests of unattended restarts keep their faults and seeds, and set the earlier value. So does every scenario that cuts power on 10 nodes
or more, since with the default the simulator would owe them less. The earlier default moved with the size, and a setting cannot, so
`newcomer-is-not-the-tenth` has the value of 10 nodes throughout. Three drawn seeds in ten lower the setting, small clusters too.
