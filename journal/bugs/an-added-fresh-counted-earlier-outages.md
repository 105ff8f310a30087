# An added `fresh` counted earlier outages

**Found by** a model tester.

**How it showed.** A `stale_count` that was added after a restore called a live meter stale, beside an older one that did not.

**Cause.** Each reactor noted outages for itself, from its start on.

**Fix.** From version 5 on, the graph's first source notes them too, and an edit hands them to its reactors. Noting them in every source would save all sources anew after each outage.

**Cost.** An edit of such a graph asks one more signal, and its settlement has up to 64 outages. Those from before `upgrade finish` were not noted.

**Test.** `keys::late::an_outage_is_no_part_of_any_age_to_a_reactor_that_is_added_later`.
