# A float `so_far` or `close` counted a rounding as growth

**Found by** a model tester of readings, as a lead. `any_order.py` showed it in 2 of 80 new seeds, and in seed 914037.

**How it showed.** The last digits differed by order of arrival. Beside a large amount of another period, a `so_far` was 0 for 6.

**Cause.** When an input's error ends, what its values differ by beyond the growth that it has told is counted too. For a float, that includes the rounding of both values.

**Fix.** The graph tells whether the input passes on all its growth, as a `total`, `bill`, `register`, `energy` and a `sum` of those do. Its values then add nothing.

**Ruled out.** Dropping a rest that is within the rounding of the two values: the inputs of a `sum` may be far larger than it is.

**Limit.** Any other input can only be followed by its values, which are rounded.

**Cost.** A flag in both kinds' states.

**Tests.** `the_rounding_of_a_float_total_around_an_error_is_no_growth`, and `tests/finds/readings/float_period_takes_a_rounding.py` at 0.3.0.
