# `/readyz` answered for a dead node of the same name

**Found by** model testers of the operator's tools and of the core under faults.

**How it showed.** A machine that took a dead member's name at a new address was a replica, and failed `/readyz` for good.

**Cause.** The probe found its own row by name. So did the metrics, and gRPC's list of nodes called both the leader.

**Fix.** The status and each row have an `id`, by which the node finds its own.

**Cost.** None.

**Tests.** `a_node_is_told_from_its_dead_namesake` in `crates/wavefront/tests/health.rs`, `tests/finds/operator/readyz_answers_for_a_dead_namesake.py`
and `tests/finds/record/namesake_fails_readyz.py`.
