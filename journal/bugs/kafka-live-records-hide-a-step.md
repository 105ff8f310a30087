# Live records and long lists hide a step in a Kafka backlog

**Found by** a model tester of the fixes.

**How it shows.** A backlog's [timestamps start again and again](kafka-backlog-with-restarting-timestamps.md). If one record in 25 is a live meter's, 34,500 of 37,500 readings count (28,500 on 0.2.0).
If each record is a list of 500 readings, 27,500 of 45,000 do. The rest are set aside as forgotten.

**Cause.** A backlog is surveyed only if a step is noticed. `kafka/steps.rs` wanted 32 records in a row that lie behind, so one live record among them hid it. Long lists made a whole upload shorter than that.

**Fix.** It is enough that most of the 32 lie behind, and 256 KB count as 32 records.

**Gaps in that fix,** found by model testers of the fixes and of the connectors.
- Where half or more are live, the step was still hidden: with two live records to each of the backlog's, 105,000 of 108,000 readings counted.
- A step within a partition's first 256 KB had nothing to lie behind: 20,500 of 30,000.
- One late record among long lists gave its time to the 15 before it, which then ran ahead: 97,001 of 100,001.

**Open.** Three attempts failed.

1. **Surveying every backlog** in which a timestamp is its reading's time. It was over four times as slow on one that is in order, and also gave wrong values.
   A live meter's timestamps can be both its readings' times and the times of production. Late readings in another partition then held up its own, though the timestamps were right.
   A correction came before its reading and was undone (9009 for 10), and an undated level ended on an old value.
2. **One record as a step,** if its timestamp is its reading's time and lies over a second behind (f9a7ba50). That closed all three gaps. But a model tester of the fixes showed that one late record
   then let a correction pass a reading that lay deep in another partition: 18,999 for 10,000. An undated level ended on 99 for 3,100.
3. **Letting a record wait** for one of the same reading with an earlier timestamp (f9a7ba50), since a correction can also pass its reading where timestamps do step back. But a correction that is stamped
   with its reading's time has the earliest. So the reading waited for its own correction, and undid it: 9,399 for 400, from 101 records.

The last two were undone. They gave wrong values unseen in plain use, where the gaps list what they set aside. To compare the highest timestamp up to each record in its partition was not tried.

**Cost.** If timestamps are the readings' times, long records that are a little out of order start a survey.

**Tests.** In `tests/finds/connectors`, `kafka_live_meters_hide_a_step` has the fix. `kafka_one_late_record_lets_a_correction_pass` and `kafka_reading_waits_for_its_correction` fail on f9a7ba50.
Expected to fail are `kafka_mostly_live_records_hide_a_step`, `kafka_short_run_of_lists_is_set_aside`, the two stamped cases of `kafka_correction_overtakes_its_reading`, and `a_step_is_found_among_mostly_live_records`.

**Later.** [Sorted rounds](../kafka-rounds.md) replaced this code.

**Later.** What was left open here was closed by [sorted rounds](../kafka-rounds.md).
