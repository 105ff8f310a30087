# `explain` named no cause for a corrected price

**Found by** a model tester of the operator's tools.

**How it showed.** An old price behind a `linear` was corrected. `explain` said that the bill went from 100 to 9,000 by the passing of time, and named no write.
The same held for the readers of a `register` whose increments moved while its value stayed. 0.2.0 has it too.

**Cause.** An input was a cause only if its value changed, or it was a source that was written.

**Fix.** An input is also a cause if it passed on a change for another time than the wave's, and this reader reads such changes.

**Test.** `changes/explain_hides_the_cause_of_a_correction`. The simulator's check takes such a cause only if its oracle has a dated change there or upstream.
It demands one where a register has taken an increment back, since a second reader found that it would pass without the fix.
At first it asked for a dated write, but an undated one can move a register's earlier increments too.
