# Overloaded disks of 2 MB/s leave a node without acknowledgements

Found by a model fixer, who was trying to repeat the elections that [overload](../overload.md#what-is-left) once caused on disks of 8 MB/s.

**The elections did not show.** There were none in 12 seeds at 8 MB/s, nor in 22 at 1 to 4 MB/s. 0.2.0 had none in 8 seeds at 8 MB/s either. So nothing was changed for them.
`a_leader_outlasts_disks_of_half_that_speed` now plays that scenario.

**How it shows.** Five nodes with disks of 2 MB/s are offered 3 million updates a second, and one restarts. In 2 of 4 seeds, a node gets no write acknowledged for 5 s.

**Likely cause.** A gateway and the leader's desk always take 4 MB, which is seconds of such disks. Gateways ask again after one, and the repeats compete for the desk.

**Not tried.** The [valve for shards](slow-links-stay-jammed.md) could serve for the leader too. It would then act in every small cluster after each lost leader, which seemed the larger risk.

**Fix.** The leader refuses nothing as it arrives, and [writers take turns](../writers-take-turns.md).

**Test.** `scenarios/apart/very-slow-disks.toml`.
