# An unanswered TLS dial swallowed a peer's packets for minutes

**Found by** a model tester of the core, on 0.2.0.

**How it showed.** With TLS, a node stood still for a moment while it was dialled, and its link then went down. After the link was back, the dialler sent it nothing
for 60 to 230 s. Two of three nodes ran and could reach each other, and nothing was written.

**Cause.** The other kernel had acknowledged the first flight of the handshake, and its close was lost with the link. TLS holds all packets back until the handshake ends,
so TCP had nothing to send again, and neither its time-out nor `is_stuck` saw anything. Only the probe of idle connections did. Without TLS, the next packet draws a reset.

**Fix.** A connection is probed after 1 s until the other side's hello has come, and only then at the pace of an idle one. The other kernel answers probes,
so a slow or paused peer keeps its connection, which a time-out on the handshake would have ended.

**Tests.** `peers::tests::a_dial_whose_other_end_vanishes_in_the_tls_handshake_is_given_up`, `record/tls_dial_stays_dead` and `record/tls_dial_stalls_a_majority`.

**Cost.** One more system call for each connection.
