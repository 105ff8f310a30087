# A repricing deposed the leader

**Found by** a model tester. The simulator showed a second cause.

**How it showed.** Three equal nodes repriced 38 million readings. 37 leaders resigned as "far slower than the others", cells began again from the checkpoint, and it took 145 s.

**Cause.** A runner counts as outrun if its mean wave takes 25 times as long as its twin's, unless the twin has had a long wave in the last 5 s. Equal nodes run their long jobs in different orders, so one twin finished well over 5 s before the other. The other's mean was that of some earlier wave.

In the simulator, a leader also resigned just after a storm, when its own work made its timers late for 0.4 s.

**Fix.** A long wave is remembered for 25 times its length, by when only a twin that crawls can still be at it. A mean does not count against a job that is far longer. Then no leader resigned in three repricings, which took 26 to 35 s each.

Where three nodes were slow only until their work moved, a leader must ail for a second before it resigns.

**Cost.** After a long wave, a node that does crawl is found by its timers or its other cells. Among many slow nodes, a leader that crawls leads 0.7 s longer.

**Tests.** `costs::tests::a_long_wave_is_remembered_until_only_a_twin_that_crawls_can_still_be_at_it`, and `lateness::a_storm_that_is_far_too_large_is_refused_and_sets_off_no_repair`.
