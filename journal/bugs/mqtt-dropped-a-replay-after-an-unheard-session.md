# An MQTT connector that missed its new session dropped new messages

**Found by** a model that read the fix in `mqtt-took-new-messages-for-copies.md`.

**How it showed.** The broker's session was ended, and the connector was killed before it heard so. A gateway sent 100 readings again that had been set aside. None counted, and none was listed.

**Cause.** The hashes of the old session's packets stayed. The new packets had the same numbers and contents, so they passed for a broker's repeats, which were not saved.

**Fix.** A packet that looks like a repeat is saved too, but as an [imported file's row](edited-file-undid-a-correction.md) is. Its source takes it, unless a correction has replaced that value, and then lists it. So a wrong guess loses no reading.

**Not taken.** Finding out whether a session is new. A broker says so only once. A subscription as a marker needs rights to a topic, and has a gap of its own while it is renewed.

**Cost.** Repeats are written. One that is older than its source remembers is set aside, and an `at_least_once` route of the same topic counts it again. A batch ends where repeats and other dated messages meet.

**Since.** That fix [let known repeats count again](mqtt-counted-a-known-repeat-again.md), and was narrowed. Both gave way to [one rule](mqtt-guessed-at-repeats.md).

**Tests.** `tests/finds/connectors/mqtt_unheard_new_session_drops_a_replay.py`, also with `--counted`.
