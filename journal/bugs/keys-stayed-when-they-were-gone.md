# Keys stayed in `latest` and in a broker when they were gone

**Found by** a model tester of the connectors.

**How it showed.** A keyed signal that became a plain one kept its keys. After a fresh start and an error, a new subscriber took old keys for present
ones. Key 4 of `feeder` and the signal `feeder/4` shared a retained topic.

**Cause.** Only a removed or a keyed signal cleared keys, and nothing emptied a key's topic.

**Fix.** Each frame is compared with the one before, and a feed repeats one wave so that there is one. A plain value clears the rows of keys. For a
broker the old keys are read from the wave before, and sent as removed or erased. A key whose topic is a signal's gets its first digit
percent-encoded.

**Two gaps in that fix.** What went in a gap before `--from-snapshot` stayed retained, and a signal `feeder/4` that was added later hid the retained key 4.
Now `--from-snapshot` asks the broker what it retains of this connector, and erases what the snapshot lacks. For that, retained messages carry the connector's name as a user property.
When such a signal comes or goes, the key is sent again under its new topic, and erased from the one that it leaves.
See `mqtt_retains_what_went_in_a_gap.py`, `mqtt_added_signal_hides_a_retained_key.py`, `mqtt_escaped_key_stays_retained.py` and `test_a_key_stays_retained_once_while_a_signal_of_its_topic_comes_and_goes`.

**Left.** Old keys are not known, and stay retained, for a signal with too many keys for a snapshot. What an earlier release published has no name, and is not erased.

**Cost.** Consumers of retained MQTT topics now see empty messages. An edit that ends keys costs a read of the past.

**Tests.** `test_a_new_subscriber_gets_the_keys_that_are_there_and_no_others`, and in `tests/finds/connectors/`:
`keys_stay_after_signal_stops_being_keyed`, `mqtt_retains_keys_that_are_gone` and `mqtt_key_overwrites_retained_signal`.
