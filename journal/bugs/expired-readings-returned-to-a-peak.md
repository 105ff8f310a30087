# Some expired readings returned to a `peak` when the clocks fell

**Found by** the simulator, in a drawn seed with dated readings and a restart with most clocks six hours back.

**How it showed.** A `peak` with `ms` was 844 where the oracle had 918. The edit and the restart in that seed played no part: one node and one jump of the clock are enough.

**Cause.** It came with the fix that made readings age by the clocks, which can fall. A `peak` dropped the expired readings that were final, but kept those that could be revised,
and counted them again in its next run. It also woke only when its highest reading expired, so it could miss that a lower one had. Its value was thus the greatest of an accidental part
of the old readings, which could raise an alarm for as long as the clocks were behind. The oracle had the same flaw with another part: it dropped expired readings only from the top.

**Fix.** A reading that has expired stays so, as it always did in a `window`. A `peak` wakes whenever one of its readings expires, and drops the expired ones when the clocks fall.
The oracle follows that rule. Its old value was no answer by the documents either: it counted an expired reading only if a higher one had hidden it.
Bringing all of them back would need every reading for ever, since the clocks can fall by any amount.

**Cost.** A `peak` with `ms` keeps a row for each time of its live readings, and runs once for each, as a `window` does. Its state has two more fields. Rules 2 are unchanged.

**Tests.** `a_reading_that_has_expired_stays_so_when_the_clocks_fall`, `they_agree_on_readings_while_the_clocks_are_set_back_and_mended`, and
`scenarios/regressions/expired-readings-return-to-a-peak.toml`.
