# A broker's repeat undid a correction that had no revision

**Found by** a model tester of the connectors.

**How it showed.** 9,000 in place of 90, after mosquitto crashed.

**Cause.** A repeat was saved like a new message, and the latest stands among equal revisions.

**Fix.** The connector remembers the number and content of its last 400,000 packets. Those that open a new connection again are acknowledged and not
saved, if they are dated.

**Left.** The memory does not outlast the connector. If it restarts too, the repeat looks like a second correction, and only a `revision` tells them
apart. The DUP flag does not: a correction that was never saved has it too. Refusing every `[[in]]` without a `revision` would shut out all devices
that never correct.

**Cost.** Up to about 15 MB of memory.

**Tests.** `crates/connect/src/mqtt/copies.rs`, and `tests/finds/connectors/mqtt_repeat_undoes_saved_correction.py`. With `--restart` it shows what is
left.
