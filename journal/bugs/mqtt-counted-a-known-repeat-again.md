# An MQTT repeat that the connector knew counted again

**Found by** a model tester of the fixes.

**How it showed.** mosquitto crashed and sent a dated message again. A `sum` source with `at_least_once` went from 9000 to 18000. If the connector's `value` had been mended between a reading and its correction, the repeat undid the correction.

**Cause.** [An earlier fix](mqtt-dropped-a-replay-after-an-unheard-session.md) saved known repeats, and left it to the source to keep them out. A source does that only for a value that the reading once had, and a `sum` source never does.

**Fix.** Known repeats are dropped again. The exception is a packet that was set aside, if no message has counted since. It has never counted, and no later message can have corrected it. A second file holds the hashes of those, and is emptied when a message counts.

**Not taken.** Sparing every packet that was set aside: after a mending, its repeat would undo a later correction. Sparing all packets after a connection that got no answer: behind a proxy, each crash of the broker looks like that.

**Left.** After a new session that went unheard, a replay of any other known packet is dropped (`mqtt_unheard_new_session_drops_a_replay --counted`). A spared packet is a late message to its source, so it can replace a value that another writer gave the same reading meanwhile. That case was not run.

**Cost.** One more sync for a batch that is set aside whole, and for the first batch that counts after it or after a start.

**Tests.** `tests/finds/connectors/mqtt_known_repeat_counts_again.py`, also with `--mended` and `--set-aside`. `only_a_dated_packet_that_opens_a_connection_again_is_a_resend`.
