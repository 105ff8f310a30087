# A rewired lookup billed its first plan

**Found by** a model tester.

**How it showed.** A `lookup` went from a list of plans to the prices of another key space, or back. In the times of the list, every plan then cost as much as plan 0: 2 for 200.

**Cause.** Whether the first price has keys was asked once for all times.

**Fix.** From version 5 on, a plan's schedule has the first price while that has keys, and the listed one otherwise.

**Cost.** One more schedule for each plan of such a lookup. What 0.4.0 has billed wrongly is not worked out again.

**Test.** `keys::late::a_lookup_goes_by_a_list_or_by_another_space_as_it_did_on_the_date`.
