# A drain that fits is refused

**Found by** a model tester. It is open.

**How it shows.** `drain` says that a node's cells need about 187 MB, and that the others have 119 MB left. With that node stopped, the others run all cells on 29 MB more.

**Cause.** `Occupancy::weigh` charges all that a node has taken above idle to its cells, including memory that would not move with them.

**Why it is open.** A lower estimate would let through drains that exhaust the other nodes, which is worse, so a fix needs a measure of what the cells alone take. Meanwhile, add a node or raise `memory_bytes`.

**Test.** `operator/drain_that_fits_is_refused` in `tests/finds`. It depends on resident memory.

**A failed attempt.** The gauge collected the allocator's spare memory once a node was half full, and not only when it was nearly low. The estimate stayed at 166 MB, and the nodes at about 215 MB.
So the spare memory probably lies within pages that are in use, where only a count of live bytes would show it.
