# Readings of the year 2000 stalled a divisor

**Found by** a model tester.

**How it showed.** 100 meters each sent one, and outputs stopped for over 20 s.

**Cause.** A plain quotient keeps its terms by quarter hour, so each rise became 946,000 of them.

**Fix.** A span of more than 400 days is kept whole. Shorter ones are not, since dividing takes time for each pair of spans that overlap.

**Cost.** None.

**Tests.** `a_divisor_takes_a_rise_of_many_years_as_one`.
