# Live records and long lists hide a step in a Kafka backlog

**Found by** a model tester of the fixes.

**How it shows.** A backlog's [timestamps start again and again](kafka-backlog-with-restarting-timestamps.md). If one record in 25 is a live meter's, 34,500 of 37,500 readings count (28,500 on 7880328).
If each record is a list of 500 readings, 27,500 of 45,000 do. The rest are set aside as forgotten.

**Cause.** A backlog is surveyed only if a step is noticed. `kafka/steps.rs` wanted 32 records in a row that lie behind, so one live record among them hid it. Long lists made a whole upload shorter than that.

**Fix.** It is enough that most of the 32 lie behind, and 256 KB count as 32 records.

**Open.** Where half or more are live, the step is still hidden: with two live records to each of the backlog's, 105,000 of 108,000 readings counted.
A lower share would take meters that are merely late for a step. Surveying every backlog would need no sign, but made one that was in order over four times as slow.

**Cost.** If timestamps are the readings' times, long records that are a little out of order now start a survey.

**Tests.** `tests/finds/connectors/kafka_live_meters_hide_a_step.py`, also with `--lists`. `a_step_is_found_among_mostly_live_records` is expected to fail.
