# An edit acknowledged a latch through a group

**Found by** a model tester.

**How it showed.** A retune cleared an alarm and was counted, if it came through a `lookup` or a `group_sum` with a mapping, or was that of a `tariff`.

**Cause.** Those kinds never said that [only an edit had changed them](an-edit-acknowledged-a-latch.md), since they rest on other keys or on the clocks. The oracle had the same gap.

**Fix.** Each keyed operator tells whether a key has another cause. A lookup asks its mapping and what that names, and a group's partial sides report the groups that have moved. A tariff jumps unless its former rates would have changed it.

**Cost.** Eight bytes for each moved group in an edit's wave. A reading or mapping of a running total in that wave counts as a move for all groups that its key has had.

**Test.** `keys::jumps`.
