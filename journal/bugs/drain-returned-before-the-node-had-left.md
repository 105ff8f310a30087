# `drain` succeeded while the node was still a full member

**Found by** a model tester of the operator's tools.

**How it showed.** The steps to shrink on Kubernetes stop the node and delete its volumes right after `drain`. From two nodes to one, that ended the
cluster for good. With two million keys the node left 1.2 to 1.8 s after the command had returned.

**Cause.** The leader answered once the flag `draining` was saved.

**Fix.** `POST /v1/drain` goes on to ask the leader whether a member of that name is still draining. Like every answer, that one waits for a wave
made after the question, so "no" means that a wave is saved under the roster without the node. No leader answers a node that has left, so a node that is
asked to drain itself answers when it gets its farewell, which has the same condition.

The command sends the node's `id`, and tries other nodes if one fails. With the id a repeat cannot hit a namesake, and succeeds if the node has gone.

**Cost.** The command lasts as long as the drain, and without a majority of those that stay it does not return.

**Tests.** `a_drained_node_can_be_destroyed_as_soon_as_any_node_has_answered` and `a_node_is_told_from_its_dead_namesake` in
`crates/wavefront/tests/health.rs`, and `tests/finds/operator/drain_returns_before_the_node_has_left.py`.
