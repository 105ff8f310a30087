# After the upgrade from 0.1.0, a reading from before it is set aside

**Open.** Found by the author of readings, and listed in the manual.

**How it shows.** A reading is taken before the upgrade and first sent after it. It is set aside as `forgotten`, and no total counts it.

**Cause.** 0.1.0 kept no readings, so a source cannot tell one that it has counted from one that it has not. To count them all would count each resend twice.

**Test.** `tests/finds/operator/upgrade_sets_earlier_readings_aside.py`.
