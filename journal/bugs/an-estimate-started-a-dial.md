# An estimate started a dial

**Found by** a model tester.

**How it showed.** With `no_meter` -1, the readings 5000, 5010, 5020, -1, an estimate of 5030, 893000, 893010 and 893020 gave 888,010 for 40. A first estimate also set the pace, so that a later glitch was believed.

**Cause.** A dial without a belief took an estimate as it would an actual reading.

**Fix.** The first actual reading is believed as if there were no estimates, and sets no pace. The rise from the estimates counts if it is within a new meter's reach, and is otherwise offset. To drop it always would lose the use after each estimated move-in.

**Cost.** A large meter that starts with an estimate loses its first rise if that is over 10,000 a day and over half of the estimate. Its dial looks like another meter's.

**Tests.** `estimates::an_estimate_that_starts_a_dial_counts_only_if_the_first_actual_reading_is_within_its_reach`.
