# An undated amount took a price from ahead

**Found by** the simulator, in seed 2261 with edits that it otherwise leaves out, and a model fixer who followed that up.

**How it showed.** A bill was rewired to a source with `remember = 1`, whose one reading was 90 and dated 30 s ahead. An undated amount cost 90, where the price of its time was 10.

**Cause.** Where the price as of the wave was forgotten, `History::now` gave the source's value, which has the reading from ahead.

**Fix.** It gives an error, so the bill is unknown, as for a dated amount.

**Test.** `an_undated_amount_does_not_take_a_price_from_ahead_for_one_that_is_forgotten`.
