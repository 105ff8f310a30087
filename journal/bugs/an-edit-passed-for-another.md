# An edit passed for another

**Found by** a model tester.

**How it showed.** Two edits on one base each moved another date back. Both got 200, and only one was made, so a bill kept the wrong price.

**Cause.** The leader took an edit for made if the graph had the id and the count of edits that it leads to. Neither has the dates.

**Fix.** From version 5 on, the graph records a hash of the edit that led to it, which costs about 11 bytes. Putting the dates into the id was rejected: the id would change at `upgrade finish`.

**Tests.** `record/concurrent_redating_edit_is_dropped`, and `program::tests::of_two_edits_that_differ_only_in_their_dates_one_is_in_force`.
