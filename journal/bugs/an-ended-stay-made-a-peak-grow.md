# A meter that came back made a peak grow without bound

**Found by** a model tester of recent fixes. It was a regression of [an earlier fix](a-later-stay-called-increments-final.md).

**How it showed.** Meters with one reading and then undated updates left a `register` and came back. A `peak` over it kept every increment from then on.

**Cause.** The ended stay could change until the source forgot that reading, which undated updates never bring about. So no increment became final.

**Fix.** Once the present stay has had to forget samples of its own, the ended one forgets all of its samples, as a meter that never left would have.
So an ended stay of a source can now hold finality back even if it has only undated samples. It must, since a late reading among those revised an increment that was called final, and a bill went wrong.

**Cost.** A correction of so old a reading makes the register unknown, as it does without a move.

**Tests.** `tests/finds/edited::moves::a_peak_stops_growing_with_its_source_after_a_meter_has_returned.py`, and seed 41 of `oracle::they_agree_on_corrections_after_meters_have_moved` for the undated samples.
