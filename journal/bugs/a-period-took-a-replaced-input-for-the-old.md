# A `so_far` or `close` took a replaced input for the old one

**Found by** a model tester of the fixes, and by a model fixer from the code.

**How it showed.** A `sum` that showed an error was made a `sum_known`. Its `so_far` took back the 150 that it had counted meanwhile.

**Cause.** The state [named its input](a-period-rewired-in-an-error-miscounted.md), and a signal that is replaced keeps its name.

**Fix.** It also has the input's kind, types and merge. A signal cannot be removed while it is read, and the reader runs when it is rewired, so it also notices one that is removed and added again.

**Cost.** Up to 10 bytes in both kinds' states.

**After 0.2.0,** which saved neither. If it rewired such a reactor to an input that showed an error until the upgrade, the first good value was set against the old input's last: a `so_far` showed 3 for 1,000.
A reactor that was never rewired has the same state, and needs that value, so no number is right for both. Three cases can be told apart:
- The input is a source that has never had a value. The last good one was another's, and is dropped.
- The graph [was never edited](a-later-bill-missed-an-edit-by-0.2.0.md). The value is the input's own.
- Otherwise the period in which the error ends shows an error with both amounts, if they differ. That costs one period's number also where nothing was rewired.

The tests are `a_period_that_rule_set_two_rewired_in_an_error_counts_only_growth` and the two after it, and `tests/finds/operator/upgrade_hides_what_0_2_0_forgot.py`.

**Tests.** `a_period_does_not_take_a_replaced_input_for_the_old_one`, and `edited::corrections::a_period_keeps_its_growth_when_its_input_is_replaced`.
