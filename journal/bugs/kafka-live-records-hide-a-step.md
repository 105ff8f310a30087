# Live records and long lists hide a step in a Kafka backlog

**Found by** a model tester of the fixes.

**How it shows.** A backlog's [timestamps start again and again](kafka-backlog-with-restarting-timestamps.md). If one record in 25 is a live meter's, 34,500 of 37,500 readings count (28,500 on 7880328).
If each record is a list of 500 readings, 27,500 of 45,000 do. The rest are set aside as forgotten.

**Cause.** A backlog is surveyed only if a step is noticed. `kafka/steps.rs` wanted 32 records in a row that lie behind, so one live record among them hid it. Long lists made a whole upload shorter than that.

**Fix.** It is enough that most of the 32 lie behind, and 256 KB count as 32 records.

**Gaps in that fix,** found by model testers of the fixes and of the connectors.
- Where half or more are live, the step was still hidden: with two live records to each of the backlog's, 105,000 of 108,000 readings counted.
- A step within a partition's first 256 KB had nothing to lie behind: 20,500 of 30,000.
- One late record among long lists gave its time to the 15 before it, which then ran ahead: 97,001 of 100,001.

**Second fix.** One record is a step, if its timestamp is its reading's time and lies over a second behind an earlier one's. Whether timestamps are readings' times is also asked of the earliest of the next 1,024 records, and not only of the first.

**Tried and dropped.** Surveying every backlog in which a timestamp is its reading's time. It was first dropped for being over four times as slow on one that is in order. Built again, it also gave wrong values.
A live meter's timestamps can be both its readings' times and the times of production. Late readings in another partition then held up its own, though the timestamps were right.
A correction came before its reading and was undone (9009 for 10), and an undated level ended on an old value. So a step is still needed, and the cheaper scan stays.

**The same mistake where timestamps do step back.** There the correction was undone before this change too. Now a record waits for one of the same reading with an earlier timestamp, if that is in another partition's window.

**Open.** An undated value has no reading to wait for, so it can still pass an earlier one there (`--stamped-level`). Letting it wait would hold up the readings behind it, and set them aside. That was not tried.

**Cost.** If timestamps are the readings' times, one record that is a second late starts a survey, and so do long records that are a little out of order.
[An earlier measurement](kafka-backlog-with-restarting-timestamps.md) of a survey gave 24.7 s and 209 MB, against 7.1 s and 95 MB. It was not repeated.

**Tests.** In `tests/finds/connectors`: `kafka_live_meters_hide_a_step`, `kafka_mostly_live_records_hide_a_step`, `kafka_short_run_of_lists_is_set_aside` and `kafka_correction_overtakes_its_reading`.
Also `a_step_is_found_among_mostly_live_records` and `one_late_reading_is_a_step_wherever_it_lies_and_jitter_is_none`.
