# A Kafka input missed its last record, and printed too early an end

**Found by** a model that read the fix of [the refused position](kafka-refused-its-own-position.md).

**How it showed.** On Tansu with its store in memory, a restarted input stopped with "no longer has the record that was counted last" as soon as another batch
came. After the topic really was made again, with 200 records, the command that it printed skipped only 151.

**Cause.** That broker leaves out a batch if a fetch begins within it, and reports the end as if the last batch had one record (`fetch` and `list_offsets` in
`dynostore.rs` of tansu-storage 0.6.0). The first fix read for the true end only if the position lay past the reported one.

**Fix.** Reading begins no later than the last offset that the broker reports. If no record comes from before the position, it begins 64 offsets further back,
then 4,096, and so on to the log's start. Each end that a refusal prints is found by reading, with no time limit: until the library reports the partition's end,
or the broker reports a later one.

**Cost.** Each step back is a new session. A sound broker needs one only where a position follows markers or a compacted record.

**Tests.** `tests/finds/connectors/kafka_position_within_a_batch_is_refused.py`, also with `--other-log`, and
`a_position_within_a_batch_that_the_broker_leaves_out_skips_nothing` in `crates/connect/src/kafka/partition.rs`. The tests there now step back as a session does.
