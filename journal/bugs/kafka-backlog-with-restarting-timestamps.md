# A Kafka backlog is set aside in part if its timestamps start again and again

**Found by** a model tester of the fixes. It is not fixed.

**How it shows.** A gateway uploads one meter's six hours after another's, without a key, over three partitions. Each record's timestamp is its reading's time. Read live, all count. Read as a backlog, some are set aside as forgotten, and listed.

**Cause.** Kafka has no order across partitions, so the connector merges them by their timestamps. Where those step back, one partition takes its turns at once, and runs further ahead of the others than a source remembers.

**Weighed, and not built.** Letting each partition wait at a step until the others reach theirs would hold up one that has a run from a wrong clock, and set its readings aside instead.
A fix needs to merge by each meter's readings, which are read only after the merge. Records with the meter as their key, or with the time of sending, are not affected.

**Test.** `tests/finds/connectors/kafka_reading_times_as_timestamps_set_backlog_aside.py`, which is expected to fail.
