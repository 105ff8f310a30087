# A tiny float kept groups unknown

**Found by** a model tester. A move cut an unpriced interval of 5e-324, and both groups stayed unknown after its price had come.

**Cause.** The doubt about a float goes by its length, but a part that rounded to 0 was dropped with its share of the doubt.

**Fix.** Such a part keeps its share, since version 7.

**Cost.** None. A group that version 6 has left unknown stays so.

**Test.** `a_part_of_a_float_that_rounds_to_0_is_no_longer_in_doubt_once_it_has_a_price`.
