# A moved meter went on from a reading that undated updates had followed

**Found by** a model fixer from the code.

**How it showed.** A meter of a `last` source sent a dated 1,000 and an undated 5,000. A `register` got it then, and counted 4,100 for the next 5,100.
An `energy` and a `fresh_sum` went on from the 1,000 too.

**Cause.** A new reader got each key's last readings. The source keeps no key of an undated update, and its last one was not told if another key's reading had replaced it.

**Fix** (`engine/joining.rs`). That last one is told. If undated updates have had other keys than 0, a key whose readings are older gets only the time, and starts afresh.

**Cost.** On a source that mixes both sorts, a meter that only ever sent readings may start afresh too, and lose one increment. A handover in one edit spares it that.
To keep each key's last undated update would make every `last` source as large as a `sum_by_key` one.

**Tests.** `moved_meters::nothing_goes_on_from_a_reading_that_an_undated_update_has_followed` and `an_added_register_bills_no_vacancy_from_a_reading_before_it`.

**Later.** That cost was larger than stated, and the source [now tells the keys apart](an-undated-neighbour-blanked-moved-meters.md).
