# Another name of a node spoilt the session with it

**Found by** a model tester of the operator's tools. It is in 0.2.0.

**How it showed.** Three nodes advertised 127.0.0.1, and `--join` said `localhost`. After a quick restart of a follower, a node stayed unready for over 13 s.
With `--advertise` at a proxy and `--join` at the listening addresses, all three stayed without a leader for as long as they were watched.

**Cause.** The transport keeps a session for each address that it sends to, but the receiver has one for each sender. So greetings to an alias were numbered
in a second session, and arrived in the first. A higher number there made the receiver skip, and then drop, the true session's segments, and acknowledge them.

**Fix.** A greeting to an address that is no member's travels outside any session. Nothing else is ever sent to such an address, and greetings are repeated anyway.

**Tests.** `net::tests::a_message_to_another_name_of_a_peer_leaves_their_session_alone` and `operator/join_by_another_name_cuts_nodes_off`. The simulator has no aliases.

**Cost.** One more kind of packet in wire version 3.
