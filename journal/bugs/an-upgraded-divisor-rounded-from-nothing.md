# After an upgrade, a divisor rounded as if nothing had come before

**Found by** reading the code, and then shown by running an upgraded graph beside one that always had the present rules.

**How it showed.** The periods of an int `linear` of running totals were off by a rounding step.

**Cause.** Its amounts depend on the sum of all earlier ones, and no earlier release kept that. A `linear` that had a divisor began from 0.
One without took its value for the sum, which counted its inputs' offsets and `initial`s as amounts.

**Fix.** The upgrade's wave restates the kept amounts of every such `linear`, with a divisor or without. The sum is told from its inputs' values, less what each showed before any amount.
While an input is an error, it is that of the kept amounts.

**Test.** `a_divisor_rounds_on_from_where_the_upgrade_found_it`.
