# An added plan took another number

**Found by** a test of two plans that were added to a `lookup` in one edit.

**How it showed.** Neither had had an update, yet both held only from the edit, and older amounts had no price. Worse, a plan that was added for all times after one with a date had that one's number before the date, and priced its meters.

**Cause.** One flag dated all that an edit added, and the additions went to the end of each earlier list, however long that was. The oracle appended in the same way.

**Fix.** Each added plan has its own date and one place. An earlier list may have places without a plan.

**Tests.** `each_added_plan_that_has_had_no_update_holds_for_all_times` and `a_plan_that_is_added_for_all_times_has_its_own_number_in_all_of_them`.
