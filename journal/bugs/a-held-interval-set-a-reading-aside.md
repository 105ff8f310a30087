# A held interval had a reading of its time set aside

**Found by** the simulator's seeds 60002486, 60000358 and 60001070, and then by the property test's seed 1009634 and others.

**How it showed.** A source with a short memory listed a new reading without an end as `forgotten`, and its value and totals lacked it.

**Cause.** An interval cannot count if it overlaps one that overlaps an expired one, since nobody can tell any more which gives way. A reading without an end
revises the intervals of its time, so it is refused with them. The engine did that also for an interval that was only held, which counts for nothing yet.
Had the two come in the other order, the reading would have counted. The oracle was right. The source's own model had the engine's mistake, and so agreed with it.

**Wrong guess.** All three seeds failed after a minute, which pointed at the release of held intervals. No interval is released in the shrunk cases.
It only takes that long until a reading's time can be both due and that of an interval sent a minute ahead, beside a long one that is over.

**Fix.** Only intervals that are due are asked. A held one is judged when it becomes due, as before.

**Why it was missed.** The property test draws at most 13 readings for a source, and had this in about one seed of 5,000. Its 400 seeds did not.

**Tests.** `a_held_interval_keeps_no_reading_of_its_time_from_counting`, and `they_agree_on_crowded_intervals_of_sources_with_short_memories`.
