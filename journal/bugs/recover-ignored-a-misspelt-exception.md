# `recover --except` ignored a name that no node has

**Found by** a model tester of the operator's tools.

**How it showed.** `--except N1`, meant for `n1`, vouched for the old image that was to be left out. An acknowledged write was lost.

**Cause.** The names were only used as a filter.

**Fix.** A name that is no member's ends the command before it vouches for anything. `drain` and `dismiss` already refuse such names.

**Cost.** None.

**Tests.** `one_command_settles_a_power_cut_that_left_one_of_three_dead` in `crates/wavefront/tests/restarts.rs`, and `tests/finds/operator/recover_except_ignores_unknown_name.py`.
