# An MQTT repeat that the connector knew counted again

**Found by** a model tester of the fixes.

**How it showed.** mosquitto crashed and sent a dated message again. A `sum` source with `at_least_once` went from 9000 to 18000. If the connector's `value` had been mended between a reading and its correction, the repeat undid the correction.

**Cause.** [An earlier fix](mqtt-dropped-a-replay-after-an-unheard-session.md) saved known repeats, and left it to the source to keep them out. A source does that only for a value that the reading once had, and a `sum` source never does.

**Fix.** Known repeats are dropped again. The exception is a packet that was set aside, if no message has counted since. It has never counted, and no later message can have corrected it. A second file holds the hashes of those, and is emptied when a message counts.

**Not taken.** Sparing every packet that was set aside: after a mending, its repeat would undo a later correction. Sparing all packets after a connection that got no answer: behind a proxy, each crash of the broker looks like that.

**Since.** That fix lost new messages, and gave way to [one rule](mqtt-guessed-at-repeats.md). A repeat undoes no correction, but counts again on a `sum` source, as `at_least_once` allows.

**Still open.** On a `sum` source the total is 18000 for 9000. The manual of 0.2.0 allows that, but the aim is that each update counts once.
The fix above was the attempt: it dropped new, equal events, which breaks "at least once". No rule on packets gives both, as that file shows.

**Tests.** `tests/finds/connectors/mqtt_known_repeat_counts_again.py`, also with `--set-aside`. With `--sum` it is expected to fail.

**Later.** The hashes of packets are gone, and [sources judge repeats](../mqtt-repeats.md).
