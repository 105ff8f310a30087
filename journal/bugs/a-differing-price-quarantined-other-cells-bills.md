# A differing price quarantined other cells' bills

**Found by** a model tester. A plain price differed for one past hour, and the bills of 90 of 100 meters lost their state.

**Cause.** The leader left out prices that were barred already, and so blamed the bill. But the other cells were stuck in a wave before the one that gave them the bar.

**Fix.** Only the bars that the cell had in that wave count.

**Cost.** Each stuck cell logs a bar of its own.

**Test.** `a_price_that_differs_in_two_cells_in_one_wave_is_barred_in_both`.
