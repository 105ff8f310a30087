# On a slow link, a Kafka input and a Python sink fell ever further behind

**Found by** a model tester of the fixes.

**How it showed.** A Kafka input that was 2 Mbit/s away from 40,000 sources never caught up after a pause of 8 s. A Python sink at 0.5 Mbit/s fell behind a stream that plain HTTP kept up with.

**Cause.** A batch that takes over a second ends a Kafka session, and each session loaded all sources again. The sink took a frame that was still arriving for silence, and fetched it twice more over the same link.

**Fix.** A session loads the sources only if the graph or the partitions have changed. Each part of a frame is a sign of life.

**Not explained.** In one run of the Kafka script after the fix, nothing more was saved after the pause, and no standstill was logged. The logs were not kept.
That build dropped its admin client when a [check for compaction](kafka-missed-a-topic-that-became-compacted.md) was given up, which is no longer done.
But 76 pauses aimed at that check did not repeat it, nor did over 100 more runs. The script now prints the connector's status and last words.

**Tests.** In `tests/finds`: `connectors/kafka_never_catches_up_on_a_slow_link.py` and `clients/python_sink_falls_behind_on_a_slow_link.py`.
