# A later bill missed an undated price that a reading had replaced

**Found by** a model fixer from the code. A model tester of the fixes saw it too.

**How it showed.** A price was 10 by a reading, then 20 by an undated update, then 30 by a reading. A bill that was added then charged 10 for the time of the 20. Without the first reading it charged `initial`.

**Cause.** A source kept an undated update only while that stood.

**Fix.** It keeps each key's last undated update that a later reading has replaced or was ahead of. A new reader gets that with the readings. There may have been others before it.
A `last` source notes the time of its first, and the times between the two count as forgotten. For any other, all earlier times do.

**A first fix** forgot all earlier times for every source. A model tester set a price once without a date and then imported its history. A later bill was unknown for all of that, and sending the prices again did not help:
`edited::prices::an_added_bill_follows_a_price_from_before_an_undated_one`.

**Cost.** In format 3, a source that has both sorts of updates keeps one more value for each such key. A `last` source with an undated update keeps one more time. A later bill is unknown for a reading from a forgotten time, also where the old number was right.

**Still open.** 0.2.0 left no trace of such an update: `a_later_bill_knows_of_an_undated_price_that_rule_set_two_replaced`. Its source has the state of one that only ever had readings.
So the only error that covers it is one for every later bill and every time before the upgrade, in every cluster.

**Tests.** `a_later_bill_knows_of_an_undated_price_between_two_dated_ones`, `a_later_bill_knows_of_an_undated_price_before_the_first_dated_one` and `a_later_bill_is_right_or_unknown_however_dated_and_undated_prices_mix`.
