# A new `step_ms` parted a correction from its reading

**Found by** reading the code behind an excuse of the oracle.

**How it showed.** A `window` had a reading of 900, got another step, and the reading was corrected to 9. For up to a step, the window then showed 900 or −891.

**Cause.** The reading lay in a sum of the old step, and its correction in one of the new. The two expired at different times.

**Fix.** From version 5 on, a window keeps its former steps for the times up to its newest update. The oracle now judges every wave after such an edit.
After a window is made longer, it allows only that the oldest of what the former length left out is missing.

**Cost.** About 9 bytes in each window's state. A plain window of version 4 runs once at `upgrade finish`, to note its step.

**Still open.** The keys of a keyed one note it only when they next run. A key that has not run since then still has the bug.

**Test.** `edited::corrections::a_correction_expires_with_its_reading_after_a_window_has_got_another_step`.
