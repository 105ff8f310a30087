# An upgrade erased undated amounts from periods

**Found by** a model tester.

**How it showed.** After the upgrade from 0.3.0, one more update took the open month from 3,000 to 10.

**Cause.** A period drops its opening balance if all its amounts can be restated. A source that keeps no undated updates reported none as lost.

**Fix.** Under rule set five, the upgrade and a mending edit tell of those times. A cluster that rule set four upgraded forgets the balances that it had marked for dropping. The graph's lineage records which of the two it was. That step has no test of its own.

**Wrong turn.** The first fix held only in a cell that has the source's value, since no other copy knows of undated updates. The generated test has one engine, so it took a model tester to see that.

**Cost.** Until the next edit, each cell whose amounts reach a period holds its meters' values. Such periods cannot be mended. What 0.4.0 has erased stays erased, since only the bill's total has it.

**Test.** `upgrades::bills::drawn_histories_are_billed_as_if_there_had_been_no_upgrade`, and `a_cell_that_lacks_the_meter_keeps_its_undated_amounts_too` beside it.
