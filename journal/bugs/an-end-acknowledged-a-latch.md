# A reading that got an end acknowledged a latch

**Found by** the simulator (seed 866). The oracle had been changed to accept it, and a second reader called that an excuse.

**How it showed.** An acknowledgement came before an alarm or in its wave, and so did not count. It was sent again with `until_ms`, and the latch went off.

**Cause.** The two forms have other spans, so the source takes one back and adds the other. Nothing told readers that the second was no new update.

**Fix.** From version 5 on, the source marks the two changes as a pair. `updates()`, `readings()`, `update_count()` and `withdrawn_count()` leave it out. The oracle is strict again.

**Wrong guesses.** `count` was said to have the bug, but it subtracts what is taken back. So was `fresh`. It does count the age from the new end, as it must:
the interval gives that age if it comes first, and the order may not matter. The manual now says so, and a test has both orders.

**Cost.** One field in memory for each change.

**Test.** `keys::jumps::an_interval_in_place_of_a_reading_without_an_end_is_no_update`.
