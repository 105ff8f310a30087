# Estimates turned a net dial once more

**Found by** a model tester.

**How it showed.** A `net` dial with a `rollover` was off by one whole turn for good, after estimates that strayed far.

**Cause.** Each step takes the shorter way round, so steps over estimates could go round the dial.

**Fix.** An estimate counts only within a fifth of the dial from the last actual reading. If the next actual one is further than that, the estimates are offset. No step is then over half a turn.

**Tests.** `estimates::no_estimate_has_a_say_in_how_an_actual_reading_of_a_dial_is_judged`.
