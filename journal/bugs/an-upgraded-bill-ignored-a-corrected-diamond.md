# An upgraded bill whose price is a diamond ignored a corrected price

**Found by** a model tester of the fixes.

**How it showed.** 5 units stayed at 50 when their price, (max + min) / 2 of 15 sources, was corrected from 10 to 40. It made no difference whether they came before or after the upgrade.

**Cause.** 0.2.0 [took such a price by the waves](a-price-was-counted-by-its-paths.md), and kept no amounts to price anew. The upgrade passed for an edit of the price, so all earlier times,
the outage too, stayed with the waves.

**Fix.** In its first run by the new rules, a bill lets the formula hold back to the price's last change, and further while it gives what the waves showed.
It cannot simply hold for all times, since a retune of such a price left no trace. The amounts that 0.2.0 charged count as forgotten, so a price that is dated
before the stop makes the bill unknown. No state tells when that was, so the leader that raises the rules notes in the graph the time of the last wave before its term.

**A first fix** went by the time of the last price. A late price that was dated between that and the stop left the amounts as they were, with no error.

**A second fix** took a bill that owed nothing for one without amounts, though they may have cost 0: `a_late_price_of_a_diamond_reaches_amounts_that_had_cost_nothing`. Now only its meters can tell that it had none.
They must be sources that were never written, in a graph that was never edited. Any other such bill turns unknown.

**Cost.** A bill's state and the graph have one more field. If the leader changes between the start and the raising of the rules, a price of the outage makes the bill unknown too. That run works out the price for up to a sixteenth of the changes that the bill has room for.

**Still open.** No number can be right for the earlier amounts, as the state has only their sum: `a_late_price_of_a_diamond_reaches_the_amounts_from_before_the_upgrade`.
An author's `History` takes such a price by its readings only from the upgrade on.

**Not tried.** The amounts could be rebuilt from what the meters' sources remember, but nothing tells which of those readings a bill has counted.

**Tests.** The tests of diamonds in `crates/graph/tests/graph/upgrades.rs`, `tests/finds/operator/upgraded_bill_ignores_a_corrected_diamond.py`, `upgrade_hides_what_0_2_0_forgot.py` and `upgraded_bill_ignores_a_late_diamond.py`.
