# A removed price hid that it had been an error

**Found by** a sweep of the facts' seeds (4000520).

**How it showed.** A bill's price had no value, so its amounts took the next good one, after a rewire. The first price was then removed, and the second corrected. The amounts kept their old cost.

**Cause.** A correction reaches back over the errors before it. The removed price's time was forgotten, and so not known to be an error.

**Fix.** An edit asks each part of a price that it drops when it was an error: a source before its first update, and a price that goes by the waves by its record. The graph keeps the spells that reach a change of some price.
For a keyed part, a user's kind, or a formula with another source that may be empty, that cannot be told. A correction that reaches the end of such a time makes the bill unknown.

That left [four more cases](a-forgotten-price-forgot-too-much.md).

**Tests.** `amounts_follow_the_price_that_they_took_though_the_one_that_lacked_is_gone`, `a_bill_is_unknown_if_a_removed_price_of_its_key_may_have_lacked`, and that seed in `facts/seeds.rs`.
