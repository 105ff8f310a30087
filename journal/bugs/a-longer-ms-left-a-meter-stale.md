# A longer `ms` left a meter stale

**Found by** a model tester of the fixes.

**How it showed.** A reading was two hours old. After `ms` went from an hour to two days, `fresh` stayed 0 and `stale_keys` still listed the meter.

**Cause.** The `fresh` kinds marked a meter as stale by erasing the time at which it was heard. They also forgot the outages that were older than `ms`.

**Fix.** They keep both, and note the limit of their last run instead.

**Limits.** `fresh` cannot revive an input that went stale under rules 2, and nor can the others a meter. While nothing is fresh these kinds do not run, so an outage in that time counts as age.

**Cost.** One number in the state. A meter that goes stale no longer writes a row.

**Tests.** `a_longer_ms_makes_a_stale_meter_fresh`, and `tests/finds/readings/reporting_meter_is_left_out.py --longer` at 0.3.0.

**Expected to fail.** `changes/meter_that_was_stale_on_0_2_0_stays_so` shows the first limit. That release erased the time. No fix was tried.
