# On a slow link, a Kafka input and a Python sink fell ever further behind

**Found by** a model tester of the fixes.

**How it showed.** A Kafka input that was 2 Mbit/s away from 40,000 sources never caught up after a pause of 8 s. A Python sink at 0.5 Mbit/s fell behind a stream that plain HTTP kept up with.

**Cause.** A batch that takes over a second ends a Kafka session, and each session loaded all sources again. The sink took a frame that was still arriving for silence, and fetched it twice more over the same link.

**Fix.** A session loads the sources only if the graph or the partitions have changed. Each part of a frame is a sign of life.

**Tests.** In `tests/finds`: `connectors/kafka_never_catches_up_on_a_slow_link.py` and `clients/python_sink_falls_behind_on_a_slow_link.py`.
