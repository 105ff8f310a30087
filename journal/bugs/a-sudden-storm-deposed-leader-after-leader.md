# A sudden storm deposed leader after leader

**Found by** a trial on 1,000 nodes, and then shown in the simulator on 32: up to 27 elections with no fault, and no recovery. On a full link, writes waited 1.9 s.

**Cause.** Each gateway had its own room, and a wave could always have 256 KiB. So the leader's turns grew until it missed its heartbeats, before it had lent a writer, and its successor got the same. Full primaries were called slow, which moved their shards and narrowed the code.

**Fix.** [One allowance](../one-allowance.md), which starts small, follows measured time, and is shared by the gateways. That entry also has the costs.

**Tests.** `a_sudden_storm_costs_no_election_and_no_write_waits_for_long`, `four_times_that_storm_is_refused_and_three_quarters_of_its_rate_are_served` and `a_leader_on_a_slow_link_lends_small_writers_too`.
