# A bill lacks past prices that the graph once had

**Open.** Both cases were in the journal.

**How it shows.** On 6,000 reactors, with a price that changes in every wave, a reading that is 10 s late makes a bill unknown until it is given a `fallback_price`.
And a bill that is added after its price was retuned prices readings from before that by the new params, with no error.

**Cause.** Each bill keeps its own history of its price, from the time at which it was added, in its share of the room.

**What a fix needs.** One history for each price, which its bills share and which does not depend on when they were added. That is state of a signal that has none, in every cell that reads it. No code was written for that.

**Ruled out.** Keeping a minute in each bill only moves the limit. By estimate, an hour of 100 changes a second in 2,000 bills is 2 GB for each copy.

**Tests.** `a_reading_that_is_seconds_late_finds_its_price_on_a_large_graph` and `a_bill_that_is_added_after_a_retune_prices_by_the_params_of_the_time`, which are expected to fail.
