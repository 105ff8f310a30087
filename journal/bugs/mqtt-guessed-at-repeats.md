# The MQTT input dropped what it guessed to be repeats

**Found by** a model tester of the fixes. Earlier fixes of this release caused the losses, and three patches had each moved them.

**How it showed.** In 1 to 3, new messages were acknowledged, and not saved, listed or logged.
1. Two connectors shared a `set_aside_file`. One restarted, and dropped its backlog of 100.
2. mosquitto crashed, and 50 of 60 new pulses were dropped.
3. A gateway replayed readings that had been set aside, after a crash or a new session that went unheard. As few as 0 of 100 counted.
4. The repeat of a message that had been set aside replaced an operator's value.

**Cause.** A packet with a known number and content was dropped, with exceptions. But no packet proves that it is a repeat.
- MQTT says that after an acknowledgement, a packet of the same number is a new message, whatever its DUP flag (MQTT-4.3.2-5).
- mosquitto 2.0.11 saves each session's last number, and each waiting message with its flag (`persist_write.c`). After a crash it hands out the same numbers again, and says that the session is present.
  It sets the flag when it first sends a message (`database.c`). So a repeat lacks it if the save came before that, and a new message has it if its first delivery was lost.

**Fix.** No message is dropped as a repeat. One that looks like it is saved with a mark, and its source, which knows what stands, decides:

| The reading | Without DUP | With DUP |
|---|---|---|
| has no value yet, or the same | counts once | counts once |
| has another, which replaced this one | listed as `corrected` | listed |
| has another, and never had this one | replaces it, as a replay after a mending should | listed |
| has another from a marked message of this connection | replaces it | replaces it |
| is an event, or undated (`at_least_once`) | counts | counts |

The last column is the new flag `yields` of a batch's provenance. The second file of hashes and its rules are gone. The first now has the connector's `name` in its own.

**Two demands that exclude each other.** `mqtt_known_repeat_counts_again` asked that a known packet with DUP not count on a `sum` source. `mqtt_crash_drops_new_equal_events --resent` asks that it count.
In both the connector has acknowledged a packet, loses its connection, is told that its session is present, and gets that packet with DUP. Only the broker's past differs, so a rule on packets fails one of them.
The second stays, since it loses nothing. The first is [a known issue](mqtt-counted-a-known-repeat-again.md), which its script shows with `--sum`. 0.2.0 does not meet it either, and `at_least_once` allows counting twice.

**Not taken.** Setting such events aside would list every ordinary repeat, and count too few where `at_least_once` promises enough.
Counting the connections that got no answer tells those two scripts apart on mosquitto, but not behind a proxy, nor on a broker that reuses a number at once.
A new subscription identifier for each connection is lost in the same crash, and a message may come before it is renewed.

**Left.** The same likeness forces a choice in the table's second and third row. A new message with an old one's number and content, at the start of a connection, is listed where 0.2.0 let it replace a value.
Sent once more, it counts. And a repeat without DUP that a mended file reads differently replaces a correction, as in 0.2.0. A `revision` settles both.

**Cost.** Repeats are written, as in 0.2.0. One field in gRPC's `Updates`. A reading that a packet with DUP brings first takes a row among its source's corrections until it is forgotten.

**Tests.** `what_yields_fills_gaps_and_corrects_only_itself_and_the_rest_is_listed`, `only_a_dated_packet_that_opens_a_connection_again_is_marked`, and in `tests/finds/connectors`:
`mqtt_shared_set_aside_file_drops_a_backlog`, `mqtt_crash_drops_new_equal_events`, `mqtt_crash_drops_a_mending_replay`, `mqtt_set_aside_replay_is_not_spared`,
`mqtt_unheard_new_session_drops_a_replay --counted` and `mqtt_spared_repeat_undoes_a_correction`.

**Later.** The hashes of packets are gone, and [sources judge repeats](../mqtt-repeats.md).
