# A member halted at every start once one of its `--join` addresses belonged to another cluster

**Found by** a model tester of the operator's tools.

**How it showed.** A drained node's machine was used for a second cluster. After a reboot, the three members of the first halted 90 times in 30 s.

**Cause.** A node halted on the word "another cluster" from any address to join, until it had heard a leader. After a reboot of all there is none to hear.

**Fix.** That word ends a node only if it has no other way: it has no roster, its anchor names no cluster that would call it, and every address to
join has said so. Otherwise it logs `other_cluster` once for that address, and goes on.

**Cost.** A node that is started on another cluster's folder by mistake waits for that cluster and warns, where it halted.

**Tests.** `a_stranger_at_an_address_to_join_ends_only_a_node_that_has_no_other_way` in `crates/wavefront/tests/other_clusters.rs`, and
`tests/finds/operator/member_halts_if_join_address_is_reused.py`.
