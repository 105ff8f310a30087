# An added keyed sum acknowledged alarms

**Found by** a model tester, in 0.4.0.

**How it showed.** One edit added a keyed `sum` and made a `latch` and a `window` read it. The held alarm went off, and the window counted an update that nobody had made. Reading the code showed that an added sum of all keys also raised a latched alarm for too little load.

**Cause.** A keyed reactor finds its keys in the edit's wave, so its first values looked like changes. A sum of all keys began at 0.

**Fix.** From version 5 on, each new part tells its readers what its keys would have shown before that wave, where that differs. A `lookup` and a group of levels begin with their values of that wave. A sum of all keys of a level is missing until then. Its first value, like that of a `pick`, is still an update to a plain reader.

**Test.** `keys::drawn_edits`, and `keys::replaced::an_added_sum_of_levels_raises_no_alarm_for_its_start`.
