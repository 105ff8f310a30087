# Withdrawn prices stalled a bill

**Found by** a model tester.

**How it showed.** Withdrawing 180 days of prices took 60 s, and correcting them 0.3 s.

**Cause.** For each withdrawal, three searches for the nearest price passed all the other withdrawals.

**Fix.** A row of withdrawals shares one search. A search for a price before the wave stops at the wave's nearest change.

**Cost.** None. No result changes.

**Tests.** `a_row_of_prices_is_withdrawn`.
