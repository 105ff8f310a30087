# Recovery and growth exhausted memory

**Found by** a model tester, and the last case while fixing the others.

**How it showed.** Writes got 429 "out of memory" after one node stopped, or after the nodes were doubled. Adding nodes did not end that state. An edit took low nodes past their limit.

**Cause.** New runners, new cuts and restores began without regard to memory. Exhausted nodes were relieved only if they were a minority.

**Fix.** See [Room in memory](../room-in-memory.md), which also has the costs.

**Tests.** `place::tests_of_room` and `runners::memory::tests`. In `tests/finds/operator`: `one_restart_exhausts_the_others_memory`, `doubling_the_nodes_exhausts_memory`, `added_nodes_do_not_end_out_of_memory` and `edit_exhausts_memory`.
