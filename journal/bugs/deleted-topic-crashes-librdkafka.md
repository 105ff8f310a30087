# Deleting a Tansu topic under the connector crashes librdkafka (open)

**Found by** a model that wrote the connectors.

**How it showed.** The connector dies of a signal. Nothing is lost or counted twice, and its next start names the cause.

**Cause.** Tansu 0.6.0 answers a fetch of an unknown topic with a topic id of zero and a new leader (`unknown_topic_response`). librdkafka 2.16 then
looks the topic up by its name, which such an answer lacks, and follows a null pointer (`rd_kafka_metadata_update_op`).

**Fix.** None in the connector. The crash is on a thread of the library, and no setting lowers only the version of its fetches. A broker that reports
the unknown topic plainly stops the connector with the cause.

**Cost.** None.

**Tests.** `tests/finds/connectors/kafka_deleted_topic_crashes_the_library.py` is expected to fail.
`test_a_topic_that_is_deleted_stops_it_with_the_cause` shows the next start.
