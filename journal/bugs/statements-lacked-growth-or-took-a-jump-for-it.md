# Statements lacked early growth, and took an edit's jump for growth

**Found by** a model tester of readings. The jump was in the journal.

**How it showed.** A float `sum` of two bills was 1,050 and its statement 50, when one bill had waited for its first price. A `sum` of bills that was given another input added that bill's whole past to today.

**Cause.** Undated growth was left to the change of the value, which says nothing before the first value, and too much after an edit.

**Fix.** Totals and bills always pass on their growth. A `sum` or `linear` does so whenever an input is or was an error, or an edit has moved its value, and then also says that it has jumped.
Float statements are now exact sums of the growth, so their last digits no longer depend on the order of arrival.

A `sum` showed only its first error, which could hide an unknown bill from `close`. A model tester of the operator's tools got a statement of 0 for 1,005 that way. It now shows that one first.

**Cost.** The states of `so_far` and `close` have a new version.

**Tests.** `growth_counts_that_came_before_a_totals_first_value` and `a_total_that_jumps_with_an_edit_has_not_grown`, and `tests/finds/readings/float_sum_of_bills_loses_growth.py` at 0.3.0 and
`edited::prices::no_other_error_of_a_sum_hides_an_unknown_bill_from_its_close`.
