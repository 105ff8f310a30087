# Periods overlapped, closed early, waited or were forgotten

**Found by** model testers of readings and of changes. Forgetting was in the journal.

| how it showed | cause | fix |
|---|---|---|
| In Australia/Lord_Howe, two readings gave statements of 5 and 700, or one of 705 | an hour was 60 minutes from its local start, across a change by half an hour | such a change ends the period |
| After `period` went from hour to year, a late reading closed the present year | a gap in the past was filled by the new calendar | a new period fills only the gap between its neighbours |
| An hour closed 33 s late, under a trickle of late readings | a period closed only when no revision waited | it goes first, and revisions take turns |
| A statement left out a reading that was older than its room | `close` forgot old periods | it keeps all, in a table |

**Cost.** `close` grows by one row of a table for each period. Periods that format 2 had forgotten stay so, and a reading for one is still set aside.
`Zone::start_of` and `end_of` know no wave, so a user's reactor that asked them for that one hour gets the new answer in a replay too.

**Tests.** `an_hour_ends_where_the_clocks_change_by_half_an_hour`, `periods_never_overlap_or_close_early_whatever_calendars_there_were`, `no_period_waits_behind_a_trickle_of_late_readings` and
`close_forgets_no_period`. The scripts are `tests/finds/readings/half_hour_shift_moves_reading.py` at 0.3.0 and `late_trickle_keeps_period_open.py` at 0.3.0, and `edited::corrections::a_close_that_gets_a_longer_period_closes_none_that_has_yet_to_end`.
