# A barred price hid its sound past

**Found by** `guarded_code`, whose expectation was then changed to an error. That change is undone.

**How it showed.** A price hung once and was replaced. A late reading for a time before the hang made the bill unknown, where 0.4.0 gave 4,540.

**Cause.** [The fix for wrong bills](a-barred-price-gave-wrong-bills.md) held every amount of a barred price, whatever its time.

**Fix.** [A value that the waves have shown counts if a new run confirms it](../prices-inside-bills.md#times-that-the-waves-have-shown).

**Cost.** A price that fails for such a time costs one more time-out. A price that differs is barred in three steps, not two.

**Tests.** `own_prices::a_late_reading_has_the_price_that_was_sound_then`, `a_faulty_price_costs_its_bill_nothing`, and `barred_prices::a_barred_price_still_counts_for_the_times_in_which_it_was_shown`.
