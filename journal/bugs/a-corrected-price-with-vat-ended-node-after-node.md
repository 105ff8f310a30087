# A corrected price with VAT ended node after node

**Found by** a model tester.

**How it showed.** 4,000 dials had 30 days, and a `linear` of 1.25 read their bills. One corrected price took all five nodes past 1 GB, 49 times in a minute. A `divisor` or an invoice's `when` did the same.

**Cause.** For such a reader a bill told two pieces for each amount, and those of all keys stayed until the wave ended.

**Fix.** [The bill defers them, and each reader works them out again key by key](../deferred-amounts.md). That holds under version 6 too.

**Cost.** Each reader that needs the single amounts prices them again.

**Tests.** `keys::restated` counts the allocated bytes for ten times the readings and ten times the keys.
