# After fast clocks, an edit was refused for hours

Version 6 [puts no edit off](../edits-under-set-back-clocks.md) any more.

**Found by** the simulator: seeds 459, 71001004, 310770020, 310770552 and 310771972.

**How it showed.** Most clocks were six hours ahead for seconds, and then mended. An edit was refused for the next six to twelve hours, with all its parts, such as an alarm's new limit.

**Cause.** An edit holds from the clocks, and so before what was counted while they were ahead. It cannot count that again if a source has forgotten it, a `window` or `peak` has let go of it,
a quotient or a period has summed it, or its meter is removed.

| Option | Why not |
|---|---|
| Keep those facts | While the clocks are wrong nobody knows it, so nothing could ever expire |
| Leave only what is gone under the old wiring | Sums do not tell which part that is. Results would depend on when a source had forgotten |
| Put off only the reactors that need it | A meter that moves from one to another would count twice |

**Fix.** From version 5 on, the edit gets the earliest date that works. Its answer shows that date, and the leader logs it.
That had been [rejected](edits-under-clocks-set-back.md), since live readings go by the old graph for hours. But so they do after a refusal, and no later edit can be dated earlier.
Beyond 26 hours, which no wrong time zone explains, the edit must bring such a date itself.

**A first draft put off too much.** If the edit also removed a register or a price, its readers stayed wired to that until the date, and so lacked hours of live readings.
Such an edit is still refused, with what to do. Seeds 530002015, 530004887 and 530012510 make such edits, and still fail.

**The oracle** works out from its own facts and the two graphs where all that the edit needs and that may be gone ends. It cannot demand just that date, since a cluster may keep more than it must.
So it allows an earlier one, and judges every value by it. Fixing the date at wave time would have made it exact, but costs hours where a reading that lay seconds ahead is all that is gone.

**Cost.** A script that ignores the answer's dates does not notice. A part that could have held from the clocks must be repeated with that date.

**Tests.** `edited::set_back`, `edited::forgotten` and `scenarios/regressions/edit-after-fast-clocks.toml`.

**Too late a date.** A model tester found that the tracks of readers which the edit does not touch put it off as well (`readings/edit_is_put_off_for_undated_updates`). A source's state tells one time for all its tracks, and no mend was tried. The fix stays, since without the tracks an edit cut a rise wrongly.
