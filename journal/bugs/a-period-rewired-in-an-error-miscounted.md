# A `so_far` or `close` that was rewired during an error miscounted

**Found by** a model fixer of the engine, in 2 of 350 seeds of a scenario with many edits.

**How it showed.** The engine gave 1,725,559 and the oracle −1,990,292, in the wave that gave a `so_far` another input.

**Cause.** Both follow a total through an error by its last good value, and by what it has passed on since. Both kept those across a rewiring, and set them against the values of another signal.

**A wrong guess.** That only the oracle was wrong. Mending it alone gave an overflow where the engine gave a number.

**Fix.** The state names its input. With another, what was passed on stays counted, and the rest starts afresh. Growth that the old input had not told of by then is in no period.

**A second case** showed in 2 of 250 later seeds of that scenario. A `sum` source did not tell the undated updates of the wave in which it overflowed, so a reader that was then rewired lost them.
It now tells its updates whenever it is an error: `a_period_keeps_the_update_by_which_a_source_overflowed_when_it_is_rewired`.

**Test.** `a_period_that_is_rewired_in_an_error_counts_only_growth`, and `scenarios/regressions/period-rewired-in-an-error.toml`.
