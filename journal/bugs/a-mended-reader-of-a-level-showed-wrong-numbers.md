# A mended reader of a level showed wrong numbers

**Found by** a model tester, and by a [deleted script](../deleted-scripts.md).

**How it showed.** A daily `close` of a `sum_known` showed its error for a level. After the edit that the error advised, days of 100, 20 and 3 were stated as one day of 123. A `register` that lost such a level showed 0.

**Cause.** The fault ended with the wiring, but the state stayed. A `close` had booked the level's growth by wave time, and a total had taken none of it. The same held for the readers of such a total once it was removed.

**Fix.** From version 5 on, the edit's wave records the times in which the level was wired. A plain `so_far`, `close` or `invoice` is an error for the periods that touch them, and right for the others. A total stays an error, and says to add it anew.
Refusing the edit was the other option, but it would have kept a `close` from its right later periods.

**Cost.** Undoing a mistaken connection of a level no longer clears a total's error, once a dated reading has moved that level. What version 4 has mended stays wrong, since it left no record.

**Tests.** `edited::levels`, and `readings/mended_close_bills_earlier_days_today`.
