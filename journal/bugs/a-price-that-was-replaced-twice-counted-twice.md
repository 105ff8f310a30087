# A price that was replaced twice counted twice

**Found by** a model tester.

**How it showed.** An input of a `sum` of prices was replaced, and then replaced again with an earlier date. 100 units cost 2,100 for 1,100.

**Cause.** A dated edit changes only the inputs that it sets. The first bearer of the name was another signal than the second, so it stayed beside the third.

**Fix.** From version 5 on, an edit that sets an input does so for all that have had its name.

**Test.** `keys::late::a_part_of_a_price_counts_once_however_often_it_has_been_replaced`.
