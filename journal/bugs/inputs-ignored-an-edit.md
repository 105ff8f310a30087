# An input ignored an edit of its source

**Found by** a model tester.

**How it showed.** After a source became a `sum` source, 1,367 of 5,000 events counted. After it got a `per`, records without a key counted for meter 0.

**Cause.** Kafka's input looked at the graph only after a refusal or before it set something aside, and MQTT's once a second.

**Fix.** Both look before they draft each batch. Looking only before saving it failed, since the draft has by then dropped the values that the old merge replaces. So a message that is sent after an edit is read by the new graph. A batch that is under way during the edit still has the old one.

**Cost.** One more round trip to a node for each batch.

**Tests.** `tests/finds/connectors/kafka_input_ignores_an_edit.py`.
