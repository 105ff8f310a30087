# An error code was billed after the upgrade

**Found by** a model tester, before the release.

**How it showed.** After `upgrade finish`, a new meter's history was imported with 99,999,999 before its removal. That was billed, and the month was complete.

**Cause.** Removals kept the rule of version 4 up to the newest reading that any key of the track had at the upgrade.

**Fix.** The upgrade lists, from the track's marks, the dated removals that followed a doubt. No other dated one keeps that rule.

**Cost.** A key and a time for each such removal. The marks do not show a doubted reading of the very millisecond of its removal, so a correction of that one does not take back what version 4 counted.

**Test.** `a_removal_confirms_nothing_that_is_sent_after_the_upgrade_whatever_its_date`.
