# One reading exhausted every node's memory

**Found by** a model tester of input.

**How it showed.** A `so_far` read 30 layers of diamonds of `sum`, or the sum of 2,000 totals of one source. One batch took the nodes past 1,500 MB, and again after each restart.

**Cause.** A `sum` passed on each dated amount once for every path, and added none up. Each total passed on every reading as a change of about 100 bytes.

**Fix.** Totals, bills and sums add up their growth exactly before they pass it on: by date, or by quarter hour if only standard kinds read it. A sum of any size travels as a few terms.
Many dates travel as one change, with a few bytes for each. The changes of a price's sources, which were also copied once for each path, pass once.

**Wrong guess.** Splitting a large sum into values that fit takes 2^40 of them after 100 layers.

**Cost.** A wave's work is still the running totals that are read by date, times the quarter hours that the wave has for each. Waves of format 2 keep the old way,
so a cluster that already has such a wave in its log is not saved by the upgrade.

**Tests.** `growth_travels_once_however_many_paths_it_has`, `many_dates_take_few_bytes_for_each_total` and `the_terms_of_a_sum_add_up_to_it` in `crates/graph/tests/graph/growth.rs`,
and `tests/finds/input/one_reading_exhausts_every_node.py`, also with `--wide`.
