# Ten surcharges exhausted the memory of all nodes

**Found by** a model tester.

**How it showed.** Each subtotal got a percentage of itself. One day of 500 meters then took over 2.5 GB, also after a restart.

**Cause.** An amount travelled once along each of 1,024 paths, each with its own float factor. Pulls and series walked each path too.

**Fix.** A sum that one signal reaches more than four times adds up the factors, and a pull works it out once. Graphs in which that cannot be done are refused beyond 32 paths. See [the design](../joining-paths.md).

**Cost.** The last digits of such a sum's periods can depend on the order of corrections.

**Tests.** `percentages_of_subtotals_are_added_read_and_taken_back`, `paths_that_cannot_be_joined_are_limited`.
