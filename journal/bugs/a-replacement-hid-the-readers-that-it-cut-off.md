# A replacement hid the readers that it cut off

**Found by** a model tester.

**How it showed.** A `register` behind a `sum` became a `total` or a `max`. That was accepted, and after a late reading the sum's former reader had 100 for 140.

**Cause.** The refusal looked for readers of amounts in the new graph, where the sum had lost its increments or become a level.

**Fix.** It follows the old graph's feeds, also from a sum that becomes a level.

**Cost.** Judging an edit looks up each sum of totals by its name.

**Still open.** A sum can also become a level by a rewiring alone, and then drops late readings in the same way: `keys::late::a_late_reading_reaches_the_reader_of_a_sum_that_is_rewired_into_a_level`.

**Test.** The `no_replacement_` tests of `keys::late`. The test of facts now checks the manual's conditions for each such refusal.
