# A `fresh` that was added while the clocks were back found live meters stale

**Found by** reading the code behind an excuse of the oracle.

**How it showed.** With wave time six hours ahead, a reading of a second ago was six hours old to a source's first `fresh`.

**Cause.** A new track took the readings' dates for wave times.

**Fix.** From version 5 on it converts them by the edit's two times. A reading that is not due by the clocks came before they fell, and keeps its date.
The oracle now judges ages across such edits. It also lacked the rule that a withdrawal leaves the other readings their age by the clocks (seed 530009962).

**Cost.** One more look into each key's readings in such an edit.

**Test.** `edited::set_back::a_fresh_that_is_added_while_the_clocks_are_back_finds_live_readings_fresh`.
