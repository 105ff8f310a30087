# Live records and long lists hide a step in a Kafka backlog

**Found by** a model tester of the fixes.

**How it shows.** A backlog's [timestamps start again and again](kafka-backlog-with-restarting-timestamps.md). If one record in 25 is a live meter's, 34,500 of 37,500 readings count (28,500 on 7880328).
If each record is a list of 500 readings, 27,500 of 45,000 do. The rest are set aside as forgotten.

**Cause,** from reading the code. A backlog is surveyed only if a step is noticed. `kafka/steps.rs` wants 32 records in a row that lie behind, so one live record among them hides it.
That and the doubt of `kafka/order.rs` count records, while the window ends at 1 MB, which few lists fill.

**Open.** No fix was tried. Surveying every backlog would need no such sign, but made one that was in order over four times as slow.

**Test.** `tests/finds/connectors/kafka_live_meters_hide_a_step.py`, also with `--lists`. Both are expected to fail.
