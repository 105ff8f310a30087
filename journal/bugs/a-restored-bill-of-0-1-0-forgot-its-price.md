# A restored bill of 0.1.0 forgot its price

**Found by** a model tester.

**How it showed.** Amounts between a backup of 0.1.0 and its restore cost the price's `initial`: 7 for 707.

**Cause.** The bill asked its price's source for its past. The value had a date, so it was taken for a kept reading, but format 1 kept none. An upgrade in place drops those dates first.

**Fix.** So does the question.

**Test.** `upgrades::former_prices::a_dated_price_of_format_1_holds_through_the_outage_of_a_restore`.
