# A late copy of `drop_sink` erased a later commit

**Found by** a model tester of the clients. Another showed that a late commit brought a dropped sink back, and a model's review added drain and dismiss.

**How it showed.** The leader was cut off for a second. A client dropped a sink through another node, and committed. The first node then handed its
copy of the drop to the new leader, and the sink missed frames.

**Cause.** Nothing told a repeat of these commands from a new one.

**Fix.** Each copy names a wave that was saved before it was sent: the client's `as_of`, or else the last that the node knew of when the request came.
A drop, drain or dismissal puts up a fence for its name at its own wave, and a new leader one for all names (`control/fences.rs`). A copy from before a fence
does nothing. A client that gave `as_of` is told the wave to try again with, so it needs no state: a commit starts with the wave that it commits.

Two ways were weighed and dropped. Cancelling when the client hangs up misses a paused node, which has seen no hang-up. Fetching a fresh wave for each
attempt lets a slow attempt get its wave after a quick one has taken effect.

**Cost.** Our clients' drops take two round trips, and so do the commits of a sink that has yet to reach the present leader's first wave. Without `as_of`, a
command that waits through an election may get 503, and one that lay unread in a socket is not caught. Clients that send `as_of` need upgraded nodes.

**Tests.** `crates/wavefront/tests/late_copies.rs` records our clients' connections, and plays them to the node again later. Also the test in
`control/fences.rs`, `test_late_copies_of_commits_and_drops_do_nothing` of the Python client, and `late_drop_erases_a_sinks_commit.py` and
`late_commit_brings_a_dropped_sink_back.py` in `tests/finds/clients`.

**A limit.** A request without `as_of` that lay unread on an open connection still takes effect, as the manual says. `changes/late_request_takes_effect --drop` sends one with it.
