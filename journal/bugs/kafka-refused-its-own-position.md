# A Kafka input refused its own position, and its remedy counted records twice

**Found by** a model tester of the fixes.

**How it showed.** Tansu with its store in memory held 100 records, and reported the end 1. After a pause the connector stopped, and the command that it printed made the total 199.

**Cause.** A session read past a reported end, but the next one believed that end.

**Fix.** If a position lies past the reported end, the connector reads on from there to see where the log ends. It stops only if that too is before the position, and prints that end.

That was [not enough](kafka-refused-a-position-within-a-batch.md) once another batch came, or the log was replaced.

**Test.** `tests/finds/connectors/kafka_early_end_stops_and_remedy_counts_twice.py`.
