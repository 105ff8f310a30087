# A node that was cut off showed an old graph

**Found by** a model tester of the clients and connectors.

**How it showed.** `GET /v1/graph` answered 200 with a graph that an edit had replaced, for as long as the cut lasted.

**Cause.** The route printed the node's own copy. gRPC's `GetGraph` and `Resolve` asked the leader first, and this one did not.

**Fix.** It asks too. All three, and `POST /v1/graph`, now wait for a change that the node has yet to hear of, where they gave 503. That 503 had also made
`wavefront edit` give up when edits ran side by side, since it could not tell it from one that leaves a change in doubt.

**Cost.** The route takes a wave, and gives 503 without a leader.

**Tests.** `a_node_without_a_majority_shows_no_graph` in `crates/wavefront/tests/lagging_node.rs`, `edits_that_are_made_at_once_all_take_effect` in
`late_copies.rs`, and `tests/finds/clients/cut_off_node_shows_an_old_graph.py`.
