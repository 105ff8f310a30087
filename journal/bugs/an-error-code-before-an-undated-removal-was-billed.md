# An error code before an undated removal was billed

**Found by** a model tester, before the release.

**How it showed.** On 0.4.0 an undated −1 retired a sound meter. After `upgrade finish` its last readings came, and ended with 99,999,999. That was billed, and the month was complete.

**Cause.** [The earlier fix](an-error-code-was-billed-after-the-upgrade.md) left the rule of version 4 to all undated removals from before the upgrade. A listed dated one also confirmed whatever later took the place of its reading.

**Fix.** The upgrade lists the doubted readings themselves, each by its time, its value and its removal. It steps through the undated samples of a wave where they hide a removal. Nothing else is confirmed.

**Cost.** The upgrade reads the kept undated samples of each dial that has `no_meter` once.

**Tests.** `an_undated_removal_confirms_only_the_reading_that_version_4_has_counted`, and `operator/error_code_before_an_undated_removal_is_billed`.
