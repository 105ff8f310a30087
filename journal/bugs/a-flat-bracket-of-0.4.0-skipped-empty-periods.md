# A flat bracket of 0.4.0 skipped empty periods

**Found by** reading the code.

**How it showed.** In an invoice without `meter` or `plan`, which only 0.4.0 accepts, a fixed fee was missing in the empty periods of an imported history.

**Cause.** Only amounts opened the periods before a key's first wave.

**Fix.** The first amount opens all later periods too. The upgrade issues the missing statements.

**Cost.** None.

**Tests.** `keys::late::a_bracket_around_0_of_version_4_is_charged_from_the_first_amount_whenever_that_came`.
