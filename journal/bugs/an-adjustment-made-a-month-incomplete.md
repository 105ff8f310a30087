# An adjustment made a complete month incomplete

**Found by** a model tester.

**How it showed.** A reading within a month-long interval turned `complete` false.

**Cause.** The meter had reported up to the end of the reading that began last.

**Fix.** It is the latest end of any reading, also after those have expired.

**Cost.** None, unless an interval reaches beyond the key's newest reading.

**Tests.** `a_reading_within_an_interval_leaves_its_period_complete`.
