# An edit missed a rise that a forgotten undated update hid

**Found by** the property test, in seeds 17094 and 21415 with `WITH=edits,wrong_clocks,expiry,plain_edits`.

**How it showed.** While the clocks were set back, a bill lost a `register` or an `energy` got another price. The amount that spanned the edit's date was not cut there, and no error showed.

**Cause.** The edit asked only whether readings were forgotten. But a track also lacks its dated amounts up to the last forgotten undated update.

**Fix.** From version 5 on, a signal answers for its tracks too, by the rule with which they restate. The edit then holds from the end of that.

**Cost.** Other readers of such a source are put off as far.

**Test.** `edited::set_back::an_edit_does_not_cut_a_rise_that_a_forgotten_undated_update_hides`.
