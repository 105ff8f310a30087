# An upgraded bill ignored corrected prices

**Found by** a model tester.

**How it showed.** The bill stayed at 2,000 where 5,000 was right, if it read its price's source directly and that had had an undated update.

**Cause.** The inherited history followed only the sources behind a price, and not a price that is itself a source.

**Fix.** It follows both under rule set five.

**Cost.** A correction that 0.4.0 ignored must be withdrawn and sent again.

**Test.** `upgrades::bills::drawn_histories_are_billed_as_if_there_had_been_no_upgrade`.
