# A user's price stalled monthly readings

**Found by** a model tester. One reading each of 2,000 dials, 30 days after their last, gave no bills within 30 s.

**Cause.** A kind may read the time without asking to wake, so it ran for each minute of each key's span.

**Fix.** The wave notes whether the kind has read the time, and only then does its result end with the minute. Keys with equal inputs share those runs. Version 4 is unchanged.

**Cost.** One store whenever a reactor reads the time.

**Test.** `only_a_price_that_reads_the_time_runs_for_each_minute_of_a_span` and `keys_with_equal_inputs_share_the_minutes_of_a_price`.
