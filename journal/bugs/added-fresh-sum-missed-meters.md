# An added `fresh_sum` missed meters

**Found by** a model tester.

**How it showed.** It showed 3 for 123, and a `stale_count` 1 for 3.

**Cause.** A `last` source keeps only the key of its last undated update, and nothing marked the others as lost.

**Fix.** From version 7 on, the track that the first such reactor starts has a stand-in for them, which ages like a meter. Sums and counts of fresh meters are errors until it is stale, and so are their series. Stale meters stay unknown.

**Cost.** A source with one undated key other than 0 counts as having had several.

**Tests.** `an_added_reactor_is_unknown_while_it_may_have_missed_meters`.
