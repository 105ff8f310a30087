# The Kafka input read on in a log that was not the one it had left

**Found by** a model tester of the connectors.

**How it showed.** After a topic was made again or a broker restored, records were skipped without a word: 20,100 of 120,100. The printed remedy
counted a partition twice. Records that expired from a partition that had been empty went unnoticed. An expired marker of a transaction was reported
as a loss. `--set-aside` hid a record whose offset an earlier one had.

**Cause.** A position was only an offset: the one after the last record, with 0 also standing for "never read".

**Fix.** The position's source also holds a fingerprint of the last record, in the digits above the offset's 14, and tells 0 from never. It moves past
markers. That record is read again at each start, and after any broken connection or a standstill of a second, since the library reconnects by itself.
The remedy names the log's end. A bare offset still resumes, and gets its fingerprint at once. The list of what was set aside compares a record's
timestamp and content too.

**Not taken.** A second source would have to be added to every graph. A local file is lost when the connector moves, and does not go back with a
restored cluster. A topic's id does not change in a restore. That markers move the library's position was read in librdkafka 2.16,
`rd_kafka_op_handle_std`.

**Cost.** A program that reads the offset from its source must take it modulo 10^14. One replaced partition in 10,000 has the same fingerprint.

**Tests.** `crates/connect/src/kafka/partition.rs` and `position.rs`, `aside.rs`,
`test_another_log_with_the_same_offsets_stops_it_and_the_remedy_counts_nothing`, and in `tests/finds/connectors/`:
`kafka_recreated_topic_skips_records`, `kafka_restored_broker_skips_records`, `kafka_printed_remedy_counts_twice`,
`kafka_quiet_partition_hides_deleted_records`, `kafka_refuses_to_start_after_transaction_expires` and `kafka_set_aside_list_hides_messages`. Three
scripts and two tests compared the source with an offset. They now compare its last 14 digits, and are otherwise the same.

**Expected to fail.** `connectors/kafka_new_log_with_an_equal_fingerprint_skips_records` has such a pair of records, which a search found. No fix was tried.

**Later.** [Sorted rounds](../kafka-rounds.md) replaced this code.

**Later.** What was left open here was closed by [sorted rounds](../kafka-rounds.md).
