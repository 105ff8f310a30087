# A bill lacks past prices that the graph once had

**Open.** It was in the journal.

**How it shows.** On 6,000 reactors, with a price that changes in every wave, a reading that is 10 s late makes a bill unknown until it is given a `fallback_price`.

**Cause.** Each bill keeps its own history of its price, in its share of the room.

**Ruled out.** Keeping a minute in each bill only moves the limit. By estimate, an hour of 100 changes a second in 2,000 bills is 2 GB for each copy.

**Test.** `a_reading_that_is_seconds_late_finds_its_price_on_a_large_graph`, which is expected to fail.
