# A broker's repeat undid a correction that had no revision

**Found by** a model tester of the connectors.

**How it showed.** 9,000 in place of 90, after mosquitto crashed.

**Cause.** A repeat was saved like a new message, and the latest stands among equal revisions.

**Fix.** The connector remembers the number and content of its last 400,000 dated packets without a revision, and writes them to a file before it
acknowledges them. Those that open a new connection again were acknowledged and not saved. They are [now saved, but undo no correction](mqtt-guessed-at-repeats.md).

**Not taken.** Memory alone fails when both restart. The DUP flag tells nothing: a correction that was never saved has it too. Refusing every `[[in]]`
without a `revision` would shut out all devices that never correct.

**Cost.** One more sync of a file in each batch, about 7 MB on disk and 15 MB of memory. A connector that loses the file, or a broker that goes back
further, still needs a `revision`.

**Tests.** `crates/connect/src/mqtt/repeats.rs` and `received.rs`, and `tests/finds/connectors/mqtt_repeat_undoes_saved_correction.py`, also with
`--restart` and `--queued`.

**Later.** The hashes of packets are gone, and [sources judge repeats](../mqtt-repeats.md).
