# A late plan missed a total that 0.4.0 had replaced

**Found by** a model tester.

**How it showed.** After `upgrade finish`, a late plan moved 0 for 20,000, and a late volume took a demand from 1,000 to 5.

**Cause.** 0.4.0 wired the new total for all times, so a keyed invoice took its empty past for that of the old one.

**Fix.** An invoice knows until when it had some input that is gone. If no other input accounts for that, a period before then that needs its amounts again is an error. The old total's definition was not stored, so no right amount can be had.

**Cost.** Nothing tells which input it was, so that holds for all of them. If the invoice loses another input for good afterwards, the trace is gone.

**Test.** `mended_invoices::a_total_that_version_4_has_replaced_is_not_taken_for_one_that_had_nothing`.
