# A `so_far` or `close` took a replaced input for the old one

**Found by** a model tester of the fixes, and by a model fixer from the code.

**How it showed.** A `sum` that showed an error was made a `sum_known`. Its `so_far` took back the 150 that it had counted meanwhile.

**Cause.** The state [named its input](a-period-rewired-in-an-error-miscounted.md), and a signal that is replaced keeps its name.

**Fix.** It also has the input's kind, types and merge. A signal cannot be removed while it is read, and the reader runs when it is rewired, so it also notices one that is removed and added again.

**Cost.** Up to 10 bytes in both kinds' states.

**Still open.** 7880328 saved neither. If it rewired such a reactor to an input that shows an error until the upgrade, the first good value is set against the old input's last.
A reactor that was never rewired has the same state, and needs that value. So no fix can be right for both, and an error would stop every period whose input fails at the upgrade.
`a_period_that_rule_set_two_rewired_in_an_error_counts_only_growth` shows it.

**Tests.** `a_period_does_not_take_a_replaced_input_for_the_old_one`, and `tests/finds/changes/replaced_input_loses_a_periods_growth.py`.
