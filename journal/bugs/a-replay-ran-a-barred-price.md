# A replay ran a barred price

**Found by** a model tester. A named sink got 503 for good at the wave in which one key's price had hung. A past read gave a bill that no copies had agreed on.

**Cause.** An engine took the bars of its first part for all. Until a bar is logged only the stuck cell has it, and a replay has all cells' parts in one engine.

**Fix.** Each part runs under its own bars. What an operator does for all its parts runs under them all.

**Cost.** A keyed bill with a bar runs all its parts in each wave with plain news.

**Test.** `each_part_goes_by_its_own_bars`.
