# A successor rounded from nothing

**Found by** reading the code.

**How it showed.** A `sum` became a `linear`, which later got a divisor. A period then had 0 where 1 was right.

**Cause.** The `linear` took over the wirings, but its numerator began at 0.

**Fix.** It [begins with its inputs' values](../replaced-totals.md), or the divisor is refused. So a `sum` can now also become a division in one edit, and pass late readings on.

**Test.** `keys::late::a_division_rounds_by_all_that_the_sum_had_whose_place_it_has_taken`.
