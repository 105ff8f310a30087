# A member that had lost its folder joined another cluster

**Found by** a model tester of the operator's tools.

**How it showed.** One of its `--join` addresses had passed to a cluster of the same name. It joined that one, served its values and acknowledged a write into it.

**Cause.** A node was told from a stranger by its roster alone, though its anchor named its cluster too.

**Fix.** Its hello names that cluster, and a running cluster of another id refuses it. It logs `other_cluster`, and waits to be called by its own. The check is
the other side's, since a restore has a new id and must still take such nodes in at its founding.

**Cost.** A machine that moves to another running cluster, or joins a restored one after its founding, needs its anchor removed with its folder.

**Tests.** `a_stranger_at_an_address_to_join_ends_only_a_node_that_has_no_other_way` in `crates/wavefront/tests/other_clusters.rs`, and
`tests/finds/operator/emptied_member_joins_a_stranger.py`.
