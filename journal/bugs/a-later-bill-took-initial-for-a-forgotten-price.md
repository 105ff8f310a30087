# A later bill priced by `initial` where its source had forgotten the price

**Found by** a model tester of the fixes. It was a regression of the [second fix for undated prices](a-later-bill-missed-an-undated-price.md), and was never released.

**How it showed.** A `last` price had readings, an undated update, more readings than it remembers, and another undated update. A bill that was added then priced
a reading from before the first undated update at 0. The bill that had been there all the time said 15.

**Cause.** A new reader does not get the readings between the first and the last undated update. But only readings told it before which time a key's are forgotten.
With none left, the times before the first undated update looked as if the key had never been written.

**Fix** (`remembered` in `engine/build.rs`). Such a reading loses its value, and still tells what is forgotten.

**Tests.** `later_bills::a_later_bill_is_right_or_unknown_where_its_source_has_forgotten_prices` and `edited::prices::an_added_bill_takes_no_initial_for_a_price_that_is_no_longer_the_newest`.

**Cost.** None.
