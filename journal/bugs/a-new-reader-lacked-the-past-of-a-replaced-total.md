# A new reader lacked the past of a total that 0.4.0 had replaced

**Found by** a model tester.

**How it showed.** A group that was added anew and dated back showed 3 for 13.

**Cause.** 0.4.0 wired the new total to its inputs only from the edit on, and to its readers for all times.

**Fix.** An edit that rests on the time before is refused. It says to add the total under another name too. Wiring the total back in time gives the new group 13, but its old readers still hold what the former total gave, and would count it twice. So that is refused as well.

**Cost.** Only a reader from before the replacement tells it from a removal and an addition. If an earlier edit has removed all of those, the total is taken to begin at its replacement, as any replaced total without readers is.

**Test.** `edited::unknowns::no_edit_rests_on_the_past_of_a_total_that_version_4_has_replaced`.
