# An upgraded `peak` that was given `ms` showed 0

**Found by** a model tester of the fixes.

**How it showed.** A peak for ever had seen 900, and later 500. After an upgrade and an edit that gave it `ms`, it showed 0 for 500.

**Cause.** 0.2.0 kept only the highest update, and the new code took that list for whole.

**Fix.** Its first run by the new rules notes that any lower update up to then may be missing. So it is unknown while one of those could be the peak.
The value itself cannot be had, since no state holds it.

**Cost.** None.

**Tests.** `a_peak_for_ever_knows_that_rule_set_two_kept_only_its_highest`, and `tests/finds/operator/upgraded_peak_forgets_the_present.py`.
