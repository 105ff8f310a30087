# A producer's wrong clock got other producers' Kafka backlog set aside

**Found by** a model tester of the fixes.

**How it showed.** After 20 records that were dated a day ahead, 16,400 of another producer's 21,600 readings counted.

**Cause.** A record's turn was the least of 16 timestamps. A longer run of wrong ones held its partition until all others were done, and by then the
source had forgotten those times.

**Fix.** The log's order judges the timestamps. Of up to 4,096 records or 1 MB, the longest sequence whose times never fall and are not in the future is
believed. Any other record goes as soon as it is first in its partition.

**Not taken.** With the least of a larger window, one record from a clock that is behind would hurry thousands. Ignoring only future times misses a
clock that is ahead by less than the backlog's age.

**Cost.** Up to 1 MB more for each partition, or 32 records if that is more. The speed was not measured again. Wrong times that are not in the future
are still believed where they outnumber the right ones in the window. A connector whose own clock is behind takes the newest records in no order of time.

**Tests.** `crates/connect/src/kafka/turns.rs`, the cases "runs" of `test_a_backlog_counts_whole_though_the_source_remembers_little`, and
`tests/finds/connectors/kafka_wrong_clock_sets_backlog_aside.py`.

**Expected to fail.** `connectors/kafka_long_run_of_a_wrong_clock_sets_backlog_aside` has 5,000 wrong times that are not in the future: 16,400 of 21,600 readings count. No fix was tried.

**Later.** [Sorted rounds](../kafka-rounds.md) replaced this code.

**Later.** What was left open here was closed by [sorted rounds](../kafka-rounds.md).
