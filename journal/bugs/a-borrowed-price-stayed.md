# Amounts kept a price from ahead when a sooner one came

**Found by** a model fixer with `tests/finds/readings/generated.py`, in seed 7101007.

**How it showed.** 5 undated units waited for a first price, and took one of 10 that was dated some seconds ahead. Then an undated price of 20 came. The bill stayed at 50, and was 100 in the other order.

**Cause.** An undated price settles the undated amounts that have had a price through an error, since the history has only one price for each millisecond. It also settled those whose price had not begun yet.
The oracle had the same rule.

**Fix.** An amount that takes a price from ahead goes by the dates from then on.

**Cost.** None. Rules 2 are unchanged.

**Tests.** `an_amount_that_had_a_price_from_ahead_takes_one_that_comes_sooner`, and `tests/finds/readings/borrowed_price_stays.py` at 0.3.0.
