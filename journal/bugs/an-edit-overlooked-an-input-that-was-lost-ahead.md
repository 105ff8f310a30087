# An edit overlooked an input that was lost while the clocks were ahead

**Found by** reading the code for seed 15255 of the property test, with `WITH=edits,wrong_clocks,expiry,plain_edits`.

**How it showed.** A `close` lost an input, the clocks were set back, and it got other periods. That input's undated amounts stayed in a period that no longer existed.

**Cause.** An edit's needs are worked out as if its wave were far ahead. By then no former input counts.

**Fix.** From version 5 on, a reactor that counts all its amounts anew also asks the inputs that it had after the clocks' time.

**Still open.** That seed still fails, so it has another cause, which was not traced. Its last edit gives the `close` another input and another zone at once, and a period then lacks an undated amount.

**Cost.** A retuned or repriced reactor's former inputs are asked what they keep.

**Test.** `edited::set_back::new_periods_begin_after_the_undated_updates_of_an_input_that_was_lost_while_the_clocks_were_ahead`.
