# Records that compaction removed unread went unnoticed

**Found by** a model tester of the connectors.

**How it showed.** A lead from reading the code: compaction does not move the first offset, which was all that was checked.

**Cause.** A consumer cannot tell the gap from that of a transaction's marker.

**Fix.** The connector asks for each topic's `cleanup.policy` when it starts, and refuses a compacted one unless the `[[in]]` is for levels.

**Left.** Without the right to describe configs, or if the policy changes under a running connector, compaction shows only when it takes the last
record that was counted.

**Cost.** A compacted topic needs `at_least_once = true`.

**Tests.** `test_a_compacted_topic_is_read_only_for_levels`, and `crates/connect/src/kafka/partition.rs`. No test runs a real compaction.

**Expected to fail.** `connectors/kafka_unseen_compaction_loses_records`, against a stand-in that describes no configs: 2 for 50,002. No fix was tried.

**Later.** [Sorted rounds](../kafka-rounds.md) replaced this code.

**Later.** What was left open here was closed by [sorted rounds](../kafka-rounds.md).
