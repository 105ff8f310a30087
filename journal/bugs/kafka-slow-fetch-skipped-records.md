# The Kafka input skipped the records of a fetch that took over 5 s

**Found by** a model tester of the fixes. No release had it.

**How it showed.** After a burst on a link of 1 Mbit/s, 62 of 962 records counted. The position was saved past the rest, and nothing was logged.

**Cause.** To get past the empty tail of a compacted log, a partition that had been at its end moved to its new end after 5 s without a record.

**Fix.** Only a record or a marker that has come moves a position. After 30 s the other partitions stop waiting, and late records still count.

**Cost.** None. The records of a fetch that takes over 30 s may count after later ones of other partitions.

**Tests.** `records_count_though_they_were_given_up_on_or_lie_past_the_reported_end` in `crates/connect/src/kafka/partition.rs`, and
`tests/finds/connectors/kafka_slow_fetch_skips_records.py`.

**Later.** [Sorted rounds](../kafka-rounds.md) replaced this code.
