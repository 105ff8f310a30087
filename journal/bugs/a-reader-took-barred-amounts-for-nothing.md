# A reader took barred amounts for nothing

**Found by** a model tester.

**How it showed.** A plain bill was moved between two sums while its price was barred, with an earlier date. After the mend they had 4,000 and 3,000, in place of 0 and 7,000. Dated weights, calendars and new `close`s were wrong likewise, also after the mend.

**Cause.** The bill restated nothing for barred times, and no plain reader heeded its note that they were unknown. The mend then told only differences.

**Fix.** The billed amounts are all of them less the held ones. The bill runs the price once more for those, as it does to take them back, and restates that cost. If that run fails, the bill is unknown.
A lasting error in each reader would have needed new state in sums and periods, and would have given no number.

**Cost.** Such an edit runs a barred price again, on facts that it has run on before.

**Tests.** `barred_prices::a_plain_reader_that_is_edited_for_barred_times_gets_what_was_billed`, and `record/bill_moved_during_a_bar_is_charged_to_both`.
