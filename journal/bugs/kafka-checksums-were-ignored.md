# Kafka's checksums were ignored

**Found by** a model tester.

**How it showed.** One flipped bit in a stored batch made a sum 11,000 for 3,000.

**Cause.** librdkafka verifies them only when asked to.

**Fix.** `check.crcs` is always on.

**Cost.** A checksum of each batch. A damaged one stops the connector.

**Tests.** `tests/finds/connectors/kafka_damaged_batch_counts.py`.
