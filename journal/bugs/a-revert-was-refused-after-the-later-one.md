# A revert was refused after the later one

**Found by** a model tester.

**How it showed.** A revert was refused with the advice to take later changes back first, though that had been done.

**Cause.** The later revert had brought an input back in another place of a `sum`, and the check that a change is still in force compared the order. In a formula, a name was not added to an earlier definition that read its signal under another name, so that the revert did not fit the milliseconds of the later change.

**Fix.** The check ignores an order that has no meaning, and a formula's inputs are counted by their names in the expression. Where a later change had a kind or an expression of its own that the revert does not fit, that keeps its time.

**Tests.** `edited::by_name::a_change_is_reverted_once_the_later_one_has_been`.
