# An input ignored an edit of its source

**Found by** a model tester.

**How it showed.** After a source became a `sum` source, 1,367 of 5,000 events counted. After it got a `per`, records without a key counted for meter 0.

**Cause.** Kafka's input looked at the graph only after a refusal or before it set something aside.

**Fix.** It looks before it drafts each batch. Looking only before saving it failed, since the draft has by then dropped the values that the old merge replaces. A record that is sent after an edit is read by the new graph. A batch that is under way during the edit still has the old one. MQTT's input still looks once a second, and drops no values. The same change there was taken out: a fault test needs its batch to leave while the node is paused.

**Cost.** One more round trip to a node for each batch.

**Tests.** `tests/finds/connectors/kafka_input_ignores_an_edit.py`.
