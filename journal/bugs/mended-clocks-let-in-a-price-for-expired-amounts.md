# Mended clocks let in a price for expired amounts

**Found by** the simulator, in seeds 735, 530004710 and 530011309.

**How it showed.** Keyed bills became unknown after clocks that were a day ahead had been mended.

**Cause.** The fast clocks had expired amounts. A plain price was then judged by the mended ones, and so was let in for those times.

**Fix.** From version 5 on, such a price notes on each day how far amounts have expired. When that falls, it sets aside what is dated before both that time and the present.
Judging by wave time would set live prices aside for as long as the clocks had been ahead.

**Cost.** Each such source is saved once more a day.

**Test.** `keys::first_prices::no_price_is_let_in_for_amounts_that_fast_clocks_have_expired`.
