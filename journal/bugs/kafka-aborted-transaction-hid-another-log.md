# After an aborted transaction, a Kafka topic that was made again went unnoticed

**Found by** a model tester of the fixes.

**How it showed.** The connector read on in the middle of the new topic: 17,100 of 120,100 counted.

**Cause.** A position had room for a gap of two offsets after its last record, and dropped the fingerprint past that.

**Fix.** A position holds one of nine reaches, the last of which covers any gap. A session reads from that far back, and the last record before the
position must have the fingerprint.

**Not taken.** A position that stays before the aborted records would report their expiry as a loss.

**Cost.** One replaced partition in 10,000 has the same fingerprint, where it was one in 30,000. After a gap, a session reads some records again: up to 64
times the gap, and the whole partition if the gap is over four million. In a compacted topic, a gap of over two offsets still tells nothing.

**Tests.** `the_last_record_is_checked_behind_any_number_of_aborted_ones` in `crates/connect/src/kafka/partition.rs`, and
`tests/finds/connectors/kafka_aborted_transaction_hides_a_new_log.py`. The test of `position.rs` no longer expects the fingerprint to be dropped.
