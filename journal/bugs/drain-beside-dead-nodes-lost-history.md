# A drain beside two dead nodes left history that a minority could take along

**Found by** a model tester who checked a record of clients' requests.

**How it showed.** Of eight nodes two were dead and three were drained. Two lost disks of the five then cost a named sink its history.

**Cause.** A leaver could go while a whole minority of those that stay lacked the history. Codes allow for only one that lacks it.

**Fix.** Each node reports the largest `k` that it holds. A leaver stays until enough of the others have the history for that `k` to outlive
a minority.

**Test.** `tests/finds/record/drain_beside_dead_nodes_loses_history.py`.

**Cost.** Such a drain waits until the dead nodes return, are evicted or are drained too.
