# Two doubts cancelled after a bar

**Found by** a model tester.

**How it showed.** During a bar, a reading was corrected and its meter moved to another feeder. After the mend that feeder had 2,300 for a bill of 6,300. So had a keyed `close` that was added meanwhile.

**Cause.** A reader that cannot get a barred cost keeps a doubt about its time. The bill's own doubt had the same size, and its end was told to that reader, which had never got it.

**Fix.** A barred cost is pulled with a far larger doubt, so the reader stays an error. Counting its time as lost twice mended only the `close`, since a group joins lost times. Moving the bill's doubt with the key would be cleaner, but a pull does not see the bill's state.

**Tests.** `record/group_is_wrong_after_a_barred_price_is_mended`, and `record/close_added_during_a_bar_is_wrong_after_the_mend --keyed`.
