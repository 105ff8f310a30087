# One corrected price held a bill for 7 s

**Found by** a model tester of readings.

**Cause.** A price of 31 signals was worked out anew for each of 486,720 amounts.

**Fix.** Amounts of one time share one result. So do those of one minute with no change of a source between them, if the price has only standard kinds. Values are the same.

A bill that lacked a price also went through all its waiting amounts whenever another part of that price was updated. It does so only when the price has a value again, or gets a reading.

**Cost.** None. A price with a user's kind in it is still worked out for each different time.

**Tests.** `a_corrected_price_is_worked_out_once_for_the_amounts_that_share_a_time` and `a_bill_that_waits_for_a_price_does_not_go_through_its_past_at_each_change`, and `tests/finds/readings/corrected_price_holds_bill.py`.
