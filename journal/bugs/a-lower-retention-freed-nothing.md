# A lower `retain_days` freed nothing

**Found by** a model tester.

**How it showed.** After an edit from 440 days to 10, all 26.6 MB of stripes stayed. So it was no way out of full disks, which refuse readings.

**Cause.** A keyed source's part expires its readings only in a wave that touches it.

**Fix.** From rule set 5 on, an edit's wave touches every part that has readings.

**Cost.** That wave does the work that the next readings would have done.

**Test.** `a_lower_retain_days_frees_the_old_readings_though_no_new_one_comes`.
