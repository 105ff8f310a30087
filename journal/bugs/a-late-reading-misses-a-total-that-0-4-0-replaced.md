# A late reading misses a total that 0.4.0 replaced

**Found by** a model tester.

**How it shows.** 0.4.0 makes the `sum` under an invoice a `linear`. After `upgrade finish`, a late reading for the time before leaves the invoice at 100 for 140, with no error.

**Cause.** Version 4 wired the new total to its inputs only from the edit on, so the invoice hears of nothing.

**Why it has no right value.** The old total's inputs and weights were not stored, so no right amount can be had. An error would need a guess that the new inputs were the old ones, and would be a false one wherever they were not.

**Fix.** The raise to version 6 [marks](../one-mark-for-the-unrecorded-past.md) the sources behind the successor, if a reader holds the former's amounts. They refuse that time, so all readers have the same facts.
A dated doubt for the readers was the other option. It was not built: every running total behind the successor would be an error for good, after one old correction.

**What stays.** A dial that was silent from before the replacement has one rise that began before it. The successor counts that from the replacement on, as 0.4.0 did for every timely dial, and lists the rest as set aside.

**Test.** `keys::lapsed::a_source_refuses_what_cannot_reach_the_reader_of_a_total_that_version_4_has_replaced`.
