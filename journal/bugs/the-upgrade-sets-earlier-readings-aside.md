# After the upgrade from 0.1.0, a reading from before it is set aside

**Open.** Found by the author of readings, and listed in the manual.

**How it shows.** A reading is taken before the upgrade and first sent after it. It is set aside as `forgotten`, and no total counts it.

**Cause.** 0.1.0 kept no readings, so a source cannot tell one that it has counted from one that it has not. To count them all would count each resend twice.

**Why its state cannot tell.** 0.1.0 kept one newest date for a `last` source, one for each key of a `sum_by_key` source, and none for a `sum` source.
Two clusters of which one has counted an older reading can thus have the same state. Not even a reading after that date is surely new: one that came while it was dated over
a second ahead counted without its date. And a cell that only adds up a source's updates has no dates at all. This comes from reading 0.1.0's code, and no fix was tried.

**Test.** `tests/finds/operator/upgrade_sets_earlier_readings_aside.py`.
