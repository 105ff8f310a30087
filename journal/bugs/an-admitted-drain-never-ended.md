# A drain beside a named sink's history was admitted, and never ended

**Found by** a model tester of the fixes, and again by two runs of all checks.

**How it showed.** Four disks were 30% or 38% full of a named sink's history. A drain took them to between 73% and 91%, gave no answer, and writes got 429. In one of six runs the sink got 410.

**Cause.** `check_drain` counted only the coded history, and let it reach 7/8 of a disk. At 38% that was on the edge, so chance decided. But a drain also writes all state twice, cuts the first of those again,
and copies whole blocks that share segments with fragments. And large checkpoints wait for the sink from 71% of a disk on, so the drain's last one never began.

**Fix.** `fits_drain` counts all of that, with the old code left in place, and asks that writes still go on afterwards. It also judges a drain that keeps `k`, which writes the state twice as well.

A model tester of the fixes showed that the check went by the `k` of states. From six nodes to five that stays, though history with a `k` of 3 is cut again, and keepers get its fragments on top.
It now goes by the widest `k` that the nodes hold.

A model tester of the operator's tools showed two more holes. From six nodes to five all become keepers, and get whole copies in place of their fragments: disks went from 22% to 78%.
And a drain that adds little passed however full the disks were, though at 87% they turned down its refill, and it never ended. Both are now counted.

**Tests.** `storage/admitted_drain_fills_new_keepers`, also with `EVENT=hang`, `storage/admitted_drain_takes_a_sinks_room`, also with `PERCENT=30`, `storage/unchecked_drain_costs_a_sink_its_history`, and `a_drain_is_judged_by_all_that_it_writes`.

**Cost.** More drains are refused until a sink has caught up. With the script's state of an eighth of a disk, one is admitted at 10% in use and ends at up to 71%. At 19% it is refused, where it ended at up to 79%.

**Left.** Writes that fill the disks for a sink after the drain has begun make it wait for that sink. If over five nodes stay, the one that follows a drained keeper is still judged by its fragments.

**A new leader.** It could save its first wave before it had first looked at the sinks, and took "no sink is behind" from that. With `EVENT=leader`, 8 of 9 runs on a busy machine
admitted the drain. It now answers 503 until it has looked.
