# A bill past its room charged today's price

**Found by** a model tester of readings.

**How it showed.** 2,000 waves of undated use waited for a first price on a large graph. The bill then showed 40,010 for 20,000.

**Cause.** Amounts beyond the room were added up without their times, and got the present price.

**Fix.** Those of a quarter hour share one entry of the ledger, so they keep their period and get the price of their time. If a late price holds for only a part of one, the bill is unknown.

**Cost.** One entry for each quarter hour in which a price is missing. The state of `bill` has a new version.

**Tests.** `amounts_beyond_a_bills_room_get_the_price_of_their_time` and `a_price_that_parts_pooled_amounts_makes_a_bill_unknown_behind_any_other_error`, and
`tests/finds/readings/bill_past_its_room_prices_wrongly.py` at 0.3.0.
