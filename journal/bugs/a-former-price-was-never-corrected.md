# A source that had left a price was never corrected

**Found by** a model tester of the fixes.

**How it showed.** A bill went from a spot price to a fixed one. A corrected and a late spot price from before that changed nothing: the bill stayed at 54,000 for 490, with no error.

**Cause.** The bill froze what it knew of a source when that left its price, and no longer got its readings. The oracle did the same.

**Fix.** The graph notes the sources that have left each reader's price, and their dated readings still go to that reader. Its history enters them for each stay that they are dated in.
A bill keeps its amounts of those times, whatever its price is now.

**Cost.** Format 3 has a new part in graphs, of a few bytes for each such reader and source. The source stays routed to the reader's cell, and the reader runs for each of its dated readings, until either is removed.

**A model tester of this fix** removed such a source and added another of its name. Once that had left the price too, its readings priced the first one's times: 4,500 for 50. A stay was known only by name, merge and type.
The graph now counts how often each source has left, and only that many of the latest stays are its own: `a_source_prices_its_own_stays_and_not_those_of_a_removed_namesake`, and `edited::prices::a_namesake_of_a_removed_source_prices_nothing_of_its_time`.

**Limit.** 0.2.0 left no trace of such a source, so this holds for edits from this release on.

**Tests.** `a_source_that_has_left_a_price_still_prices_its_own_times`, `a_later_bill_charges_what_one_does_that_was_there_all_the_time`, and `edited::prices::a_former_price_is_corrected_for_its_own_time`.

**Expected to fail.** `changes/correction_misses_an_edit_by_0_2_0 --price` shows that limit: 20,000 for 2,000. No fix was tried.
