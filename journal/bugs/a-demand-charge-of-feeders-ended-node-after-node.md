# A demand charge of feeders ended node after node

**Found by** a model tester.

**How it showed.** An edit from `always` added an invoice with a `highest` line to a `group_sum` of 4,000 meters. All nodes went past 1 GB again and again, and the edit could not be taken back.

**Cause.** The group sent and stored every amount of every meter, though an invoice needs only quarter hours. Nothing weighed the edit.

**Fix.** From version 7 on, [such a group keeps one sum for each quarter hour](../deferred-amounts.md). An edit whose state cannot fit [is refused](../read-budget.md#edits).

**Cost.** A group's reports and saved bytes differ from those of version 6, which keeps the bug. An edit that may be heavy has one more transfer for each cell.

**Tests.** `keys::restated::feeders_get_a_demand_charge`, and `key_spaces::an_edit_that_no_node_has_the_memory_for_is_refused_and_a_lighter_one_is_not`.
