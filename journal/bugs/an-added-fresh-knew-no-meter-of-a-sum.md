# An added `fresh` knew no meter of a sum

**Found by** the generated test of edits.

**How it showed.** A plain `fresh` that was added to a `sum` of registers showed 0 until the next reading, and a `stale_count` never listed a meter that was silent already. Keyed ones were right.

**Cause.** A sum keeps its increments only while something watches it.

**Fix.** The sum says them all again in the edit's wave, as for a first divisor, and its track begins with those.
Holding the meters in the watcher's cell would have copied every source behind a sum for good. Saying only the last `ms` again would have missed the silent meters.

**Cost.** That wave takes time in proportion to the kept readings behind the sum.

**Tests.** The two `keys::late::an_added_fresh_of_a_sum_*`.
