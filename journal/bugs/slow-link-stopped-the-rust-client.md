# A slow link stopped the Rust client for good

**Found by** two model testers of the clients and connectors, in four ways.

**How it showed.** A sink never got a snapshot that took over 2.8 s. A read that needed 2 s failed after 10, as its copies shared the link. An input connector
never got its list of sources again after an edit. A writer behind a tunnel never saved a batch that took over 8 s.

**Cause.** Only a whole message counted as a sign of life. The client gave up on what was arriving, and asked for it again.

**Fix.** Sinks and calls note when bytes of an answer arrive, and wait while they do. A call then drops its other copies, and its time-out starts anew.
A writer cannot see its bytes leave a tunnel, so the node tells it, with responses that have no answers. The node does so only while it owes that stream no answer,
or a node that is cut off would hold its writers. The wait for a stuck link keeps the patience that it began with: it used to shrink as slow answers were forgotten.

**Cost.** A call whose answer keeps arriving may outlast `call_timeout`. `Write` has the new, optional metadata `wavefront-arrivals`.

**What is left.** The unit is a frame of HTTP/2, 16 KiB. Where one takes longer than the longest patience, below about 50 kbit/s, a large snapshot is still asked for again (reasoned, not tried).

**Tests.** `crates/wavefront/tests/slow_links.rs`, and `nothing_is_sent_again_while_a_message_is_arriving`. In `tests/finds`: `clients/rust_sink_never_starts_on_a_slow_link.py`,
`rust_read_races_itself_on_a_slow_link.py`, `rust_writer_never_ends_through_a_slow_tunnel.py` and `connectors/input_stops_after_an_edit_on_a_slow_link.py`.
