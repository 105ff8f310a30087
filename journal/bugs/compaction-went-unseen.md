# Compaction that was on and off again went unseen

**Found by** a model tester.

**How it showed.** 2 of 50,002 counted, without a word.

**Cause.** The connector judged a gap in the offsets by the topic's present policy. librdkafka hides markers and aborted records, so a gap was thought to prove nothing.

**Fix.** The library's statistics count markers among a partition's `rxmsgs`, and with `read_uncommitted` aborted records too. So a second consumer reads a backlog from its first gap on, and the connector stops if fewer entries have come than offsets have gone by.
Reading the aborted records alone would not do, since any number of markers may stand in a row. A client of our own for the protocol would need its own TLS and SASL.

**Cost.** A backlog with transactions is read twice, and takes about half a second more. Topics without gaps, and live records, cost nothing.

**Tests.** `connectors/kafka_unseen_compaction_loses_records --restored`, whose control has a committed and an aborted transaction. No test runs Apache Kafka.
