# A sink that gave its keys by name could not resume after a removal

**Found by** a model tester of the core.

**How it showed.** An edit removed one of a sink's signals. Each resume then got 400, and a pending alarm was never delivered. The same keys as numbers worked.

**Cause.** Names were checked against the signals of the present graph, whatever wave was asked for.

**Fix.** A request that reaches into the past selects leniently, as it does without names.

**Test.** `names::the_past_of_a_removed_signal_is_read_by_name`.
