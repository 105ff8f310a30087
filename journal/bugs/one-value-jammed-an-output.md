# A value that the broker refused as too large stopped all output

**Found by** a model tester of the connectors.

**How it showed.** MQTT reconnected for ever, and Kafka ended at each start. Many small values in one Kafka batch did the same, and so did a name with
U+FFFF in MQTT.

**Cause.** Only limits that were known in advance counted. Any refusal was a lost connection in MQTT, and fatal in Kafka.

**Fix.** In MQTT a payload that is larger than all before goes alone, so a refusal names its size. mosquitto refuses with a reason that no PUBACK may
have, which is read from the library's error. A bad topic or payload is set aside, a denied topic stops the connector, and anything else is sent again
in order. Characters that MQTT forbids are percent-encoded. In Kafka the batches are halved until they fit or a single record is refused. Kafka takes
any sequence number from a producer that is new to a partition (`ProducerAppendInfo.checkSequence`), so a key has two records under way only once one
has been written.

**Cost.** Each refusal takes a new connection or producer, and some repeats.

**Tests.** `tests/finds/connectors/mqtt_output_jams_on_too_large_value.py`, `kafka_output_jams_on_too_large_value.py`,
`kafka_output_jams_on_many_small_values.py`, and `test_a_topic_that_the_broker_denies_stops_it_and_loses_nothing`.
