# An upgraded bill whose price is a diamond ignored a corrected price

**Found by** a model tester of the fixes.

**How it showed.** 5 units stayed at 50 when their price, (max + min) / 2 of 15 sources, was corrected from 10 to 40. It made no difference whether they came before or after the upgrade.

**Cause.** 7880328 [took such a price by the waves](a-price-was-counted-by-its-paths.md), and kept no amounts to price anew. The upgrade passed for an edit of the price, so all earlier times,
the outage too, stayed with the waves.

**Fix.** In its first run by the new rules, a bill lets the formula hold back to the price's last change, and further while it gives what the waves showed.
It cannot simply hold for all times, since a retune of such a price left no trace. The amounts that 7880328 charged count as forgotten, so a price that is dated
before the last one that came makes the bill unknown.

**Cost.** A bill's state has one more field. That run works out the price for up to a sixteenth of the changes that the bill has room for.

**Still open.** The state does not tell when the last amount came. A new price that is dated between the last price and the stop leaves the amounts of that span as 7880328 charged them.
`a_late_price_of_a_diamond_reaches_the_amounts_from_before_the_upgrade` shows it.
An author's `History` takes such a price by its readings only from the upgrade on.

**Not tried.** The amounts could be rebuilt from what the meters' sources remember, but nothing tells which of those readings a bill has counted.

**Tests.** Three tests of diamonds in `crates/graph/tests/graph/upgrades.rs`, and `tests/finds/operator/upgraded_bill_ignores_a_corrected_diamond.py`.
