# After the upgrade from 0.1.0, a reading from before it is set aside

**Open.** Found by the author of readings, and listed in the manual.

**How it shows.** A reading is taken before the upgrade and first sent after it. It is set aside as `forgotten`, and no total counts it.

**Cause.** 0.1.0 kept no readings, so a source cannot tell one that it has counted from one that it has not. To count them all would count each resend twice.

**Why no fix is possible.** Take a `sum_by_key` source with a `total`, and two clusters of 0.1.0. Both get 100 for key 1 at noon.
Before that, cluster A gets a reading R of 30 for key 1 at ten, and cluster B one of 30 for key 1 at eleven.
0.1.0 keeps each key's newest date and value, and the total: noon, 100 and 130 in both. So once a checkpoint has replaced those waves, both have the same data.
After the upgrade R is sent to both. It is a resend to A, whose total must stay 130, and new to B, whose total must be 160. No program can give both from the same data.

A reading that is newer than its key's newest date is no better. 0.1.0 counted a reading that came over a second early without noting its date, just as an undated update.
So let A get R early, and B an undated 30 for that key in the same wave. Their data is the same again. The test's case, a key that was never seen, falls under this too:
a `last` source keeps no keys. A `sum` source keeps nothing of its updates.

What is left is to count neither and say so, which setting aside does. The operator, who knows what was sent, can write the missing amounts without a date.
The proof is from 0.1.0's code (`engine/source.rs` and `engine/mod.rs`). The two clusters were not run.

**Test.** `tests/finds/operator/upgrade_sets_earlier_readings_aside.py`.
