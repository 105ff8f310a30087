# A Kafka backlog was set aside in part if its timestamps started again and again

**Found by** a model tester of the fixes.

**How it showed.** A gateway uploads one meter's six hours after another's, without a key, over three partitions. Each record's timestamp is its reading's time. Read live, all counted. Read as a backlog, 50,244 of 64,800 did, and the rest were set aside as forgotten.

**Cause.** Kafka has no order across partitions, so the connector merges them by their timestamps. Where those step back, one partition took its turns at once, and ran further ahead of the others than a source remembers.

**Fix.** A record whose turn lies before the time that the merge has reached is judged by its readings. It waits while it would pass 16 earlier readings of one of its meters in other partitions, if another record need not.

**Wrong guess.** Letting each partition wait at a step until the others reach theirs. That would hold up one that has a run from a wrong clock, and set its readings aside instead.

**What is left.** Only the next 4,096 records of each partition are seen, so readings that lie further back in one can still be passed. With 9,000 records in a row to one partition, 36,000 of 45,000 counted, and the rest were set aside.
`tests/finds/connectors/kafka_long_runs_set_backlog_aside.py` shows that, and is expected to fail. These were weighed, and not built:
- Holding the partition that stepped back, until another would pass its readings. Within the window, a new meter's upload looks just like a long run from a clock that is behind, which this would then set aside.
- A larger window only moves the limit.
- A second reader could sum up the whole backlog first. That fetches it twice, and its summary must outlast the sessions that so long a wait ends.

**Cost.** Where timestamps step back, records are parsed twice.

**Test.** `tests/finds/connectors/kafka_reading_times_as_timestamps_set_backlog_aside.py`.
