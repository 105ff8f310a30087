# An MQTT repeat without the DUP flag undoes a correction

**Found by** a model tester of the fixes.

**How it shows.** mosquitto saves a message while the connector is away. The connector takes it, the operator mends `value`, and a correction counts. Then mosquitto crashes and sends the message again: 9000 replaces 90.

**Cause.** The broker saved the message before it first sent it, so the repeat has no DUP flag and does not yield. The mended file reads a value from it that the reading never had, so it passes for a new correction.

**Open.** 0.2.0 does the same. Dropping every known packet prevented it for a while, but lost new messages: a replay after a mending looks just like this repeat, and must count.
See [why no packet proves that it is a repeat](mqtt-guessed-at-repeats.md). A `revision` settles it.

**Test.** `tests/finds/connectors/mqtt_queued_repeat_undoes_a_correction.py`, also with `--set-aside`. Both are expected to fail.

**Later.** The hashes of packets are gone, and [sources judge repeats](../mqtt-repeats.md).

**Later.** What was left open here was closed by [the rule for repeats](../mqtt-repeats.md).
