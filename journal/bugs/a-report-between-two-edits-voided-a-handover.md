# A report between a disconnect and a connect voided a meter's handover (partly open)

**Found by** a model tester of clients' records. The first part was a regression of [an earlier fix](a-meter-that-is-moved-during-zeros-bills-its-whole-dial.md).

**How it showed.** A meter at 500,020 sent -1 while no `register` had it. The next one counted 500,061 for 40. After 999,999 it counted nothing, and after a dip it billed that again.
A good reading did the same if older ones of the source were bad or stale.

**Cause.** The heir dropped all that the old register knew, and believed the first of the source's last eight updates unless that was 0.

**Fix.** It takes only the updates that the old register has not seen, and that one's largest rise and high. Until a rise of its own bears those updates out, it counts no jump,
takes no fall for a dip, and counts a rise through the old high only from there.

**Cost.** A true jump right after such a vacancy is not counted. Dials of format 3 have one more field.

**Tests.** `moved_meters::a_bad_reading_between_two_edits_bills_nothing_twice_and_holds_nothing_up`, and in `tests/finds/changes` `bad_reading_between_two_edits_bills_the_dial.py` and `report_between_two_edits_voids_the_handover.py`.

**Still open.** An input that is a reactor's value loses one rise at a move in two edits, as on 0.2.0: `scaled_meter_moved_in_two_edits_loses_a_rise.py`. It has no tenure, so the old register drops its samples with it.
Its value at the second edit is no safe start, since it may come from an `initial`, and the whole dial would then be billed. Tenures for such inputs would mend it, and were not tried.

**Later.** This fix believed the vacancy's first reading, and [was replaced](a-code-between-two-edits-erased-a-bill.md).
