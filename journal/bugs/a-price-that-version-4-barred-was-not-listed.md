# A price that version 4 barred was not listed

**Found by** a model tester.

**How it showed.** A user's price hung for an earlier time under version 4. After `upgrade finish` the next reading made the bill unknown, since the price was barred, but the status listed nothing.
A new price from the first date left the bill unknown.

**Cause.** Version 4's quarantine names only a kind, and the status listed only bars with a name.

**Fix.** Under version 5, such a quarantine lists each price of that kind that its reader runs. Once an edit has removed that reader, its other readers' bars are not listed.

**Open.** A new price does not make the bill exact. To take back what it has billed, the bill runs the former price again, which hangs again. That is also what version 5 does when a price fails in a take-back.
Leaving the run out would not help: version 4 went on billing by what the price had shown, and did not record for which amounts. The script's bill was 5,760 for 6,940 before the upgrade had finished.
A mend would have to bill all kept amounts anew, which was not tried. A new price with a `fallback_price` ends the error, but gave 7,920.

**Tests.** `so_is_one_that_version_4_has_barred_by_its_kind`. `tests/finds/operator/price_that_hung_under_version_4_cannot_be_replaced.py` shows the open part.
