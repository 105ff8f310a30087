# An edit cut a sum that waited for a price

**Found by** a model tester.

**How it showed.** A meter had no price yet, and an unrelated tariff was retuned with a date. Once the amounts had expired, the first price made the bill unknown. A late mapping, or a reader that was added with a date, did the same.

**Cause.** A bill keeps one sum between two of its readers' bounds. The dates of all edits were such bounds, and no sum was parted when a new one fell into it.

**Fix.** From version 5 on, a total that does not gather goes only by the dates of its own readers. A sum that gets a bound is parted at the key's next visit, while the later amounts are kept. Parting alone was not enough, since an unrelated edit may be dated before `retain_days`.

**Cost.** One pull for each such sum. A key that has no news and sees no edit between a late mapping and the expiry may still become unknown.

**Test.** `edited::unknowns::an_unrelated_edit_cuts_no_sum_that_waits_for_a_price`, and the two after it.
