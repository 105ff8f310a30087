# A Kafka backlog was read one partition after the other, and partly set aside

**Found by** a model tester of the connectors.

**How it showed.** 13,200 of 21,600 readings counted. The source had forgotten the times of the later partitions.

**Cause.** Records were saved as they were fetched, up to a whole fetch of one partition at a time.

**Fix.** Each partition has a queue of its own. A round asks where the partitions end, and merges the records up to there by their timestamps. A
record's turn is the least timestamp among it and the next 15, so a few that are dated far ahead hold up nothing. Equal timestamps take turns.

**Not taken.** Merging by the readings' own times fails when one meter's year is sent after another's. The library's end-of-partition events alone go
stale during a pause or a burst.

**Mistakes on the way.** Tansu's memory store reports too early an end, so a first version never took the last batch. It also moved the position past
an end that no record had reached in 5 s, which a stuck fetch would have turned into a loss. It now only stops waiting, after 30 s.

**Cost.** One more request to the brokers in each round, on a connection of its own. While one partition cannot be read, all wait.

**Tests.** `test_a_backlog_counts_whole_though_the_source_remembers_little` in `tests/connectors/test_kafka.py`, and
`tests/finds/connectors/kafka_backlog_is_set_aside_as_forgotten.py`.
