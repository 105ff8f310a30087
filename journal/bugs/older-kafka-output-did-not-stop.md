# Of two Kafka outputs with one name, the older did not stop

**Found by** a model tester of the connectors.

**How it showed.** Every record was written twice.

**Cause.** Only the input took over.

**Fix.** An output takes over the writer's name `kafka/NAME/out`, and looks each second whether it still has it.

**Cost.** One request a second. With a token that may write nothing, it logs that it cannot take over.

**Tests.** `tests/finds/connectors/kafka_older_output_does_not_stop.py`.
