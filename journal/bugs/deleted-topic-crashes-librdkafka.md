# Deleting a Tansu topic under the connector crashes librdkafka (open)

**Found by** a model that wrote the connectors.

**How it showed.** The connector dies of a signal. Nothing is lost or counted twice, and its next start names the cause.

**Cause.** Tansu 0.6.0 answers a fetch of an unknown topic with a topic id of zero and a new leader (`unknown_topic_response`). librdkafka 2.16 then
looks the topic up by its name, which such an answer lacks, and follows a null pointer (`rd_kafka_metadata_update_op`).

**Fix.** None in the connector. The crash is on a thread of the library, and no setting lowers only the version of its fetches. A broker that reports
the unknown topic plainly stops the connector with the cause.

**Tried again.** 2.16.0 is the newest that `rdkafka-sys` offers, and librdkafka's main branch of July 2026 has the same lines. Its issue 5280 is another crash on this path, and is open.
The library falls back to fetches of version 12, which avoid the path, only for topics without an id, and Tansu gives ids. `api.version.request = false` holds only for versions before 0.10, which have no timestamps or transactions.
The crash comes with the first answer after the deletion, so no check of the connector's can come before it. A patched copy of the library would not reach users' programs, since Cargo ignores a dependency's patches.

**And again.** The null pointer is followed only if the library's cache of metadata has an entry. With `metadata.max.age.ms = 1`, the connector ended with the cause in 8 runs of 8.
It was not taken. The library then forgets every topic each second and asks for it again, on every broker, which we cannot try on Apache Kafka. And the cache has an entry while it asks, so the crash is only rarer.

**Cost.** None.

**Tests.** `tests/finds/connectors/kafka_deleted_topic_crashes_the_library.py` is expected to fail.
`test_a_topic_that_is_deleted_stops_it_with_the_cause` shows the next start.
