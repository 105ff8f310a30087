# A source that had left a price was never corrected

**Found by** a model tester of the fixes.

**How it showed.** A bill went from a spot price to a fixed one. A corrected and a late spot price from before that changed nothing: the bill stayed at 54,000 for 490, with no error.

**Cause.** The bill froze what it knew of a source when that left its price, and no longer got its readings. The oracle did the same.

**Fix.** The graph notes the sources that have left each reader's price, and their dated readings still go to that reader. Its history enters them for each stay that they are dated in.
A bill keeps its amounts of those times, whatever its price is now.

**Cost.** Format 3 has a new part in graphs, of a few bytes for each such reader and source. The source stays routed to the reader's cell, and the reader runs for each of its dated readings, until either is removed.

**Limit.** 7880328 left no trace of such a source, so this holds for edits from this release on.

**Tests.** `a_source_that_has_left_a_price_still_prices_its_own_times`, `a_later_bill_charges_what_one_does_that_was_there_all_the_time`, and `tests/finds/changes/former_price_is_never_corrected.py`.
