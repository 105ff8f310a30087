# An import that was killed and repeated hid a row that was set aside

**Found by** a model tester of the newcomer's path.

**How it showed.** Between the two runs, a gateway filled the source's list of readings set aside. The second run succeeded, though a row did not count.

**Cause.** Readings that had left the list were counted only from the start of the present run.

**Fix.** A run opens a check in the cluster before it sends, and closes it once it knows its rows' fate. A run that finds one open answers for the waves since then.
If a list no longer reaches back to them it fails, and readings are sent again by the next run.

**Cost.** One writer's name for each file, and three requests for each run. Such a run fails also if all that left the list was others', as an unbroken run does.

**Tests.** `a_row_that_was_set_aside_in_a_killed_run_is_not_hidden_by_a_full_list` and `tests/finds/newcomer/resumed_import_hides_rows_set_aside.py`.
