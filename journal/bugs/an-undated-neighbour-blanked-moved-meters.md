# One key's undated update made all moved meters start afresh

**Found by** a model tester of recent fixes. It was a regression of [an earlier fix](a-moved-meter-went-on-from-a-stale-reading.md), and 0.2.0 has it too.

**How it showed.** Key 9 of a `last` source sent one undated update. After a move, a `fresh_sum` fell from 310 to 10 and tripped an alarm.
After a move in two edits, a late reading of key 1 made two registers show 4,000 for 2,200.

**Cause.** The source knew only when its last keyed undated update came, so it told nothing of any key with older readings. An heir that was told nothing ignored the old reader, and owned all dates.

**Fix.** For each key that has readings, the source notes the time of its last undated update (`Memory::followed`). A key's first reading takes the source's last such time, if it is older.
An heir without updates takes the old reader's past if the source has lost nothing newer. Else it still leaves the old reader its dates.

**Wrong turn.** The heir first asked the source for those times during the handover. An added reactor gets that a wave after it starts, when the source no longer answers. The oracle showed it.

**Cost.** A `last` source keeps one more time for each key that sends both sorts, and looks the key up for each undated update once it has readings. Sources and meters of format 3 have one more field.

**Tests.** `moved_meters::an_undated_update_holds_back_only_the_meters_that_may_have_sent_it` and `a_late_reading_from_before_two_edits_counts_once_whatever_the_keys_have_sent`,
and in `tests/finds/changes` `undated_neighbour_blanks_moved_meters.py` and `late_reading_after_two_edits_bills_twice.py`.
