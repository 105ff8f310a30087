# Room in memory

**Problem.** Placement spread state in proportion to the nodes' limits, but never asked whether it fitted. With three nodes at 75% of 400 MB, one stop exhausted the other two, and writes got 429 for 15 to 73 s.

**What a cell takes.** 26 MB of saved keys took 230 MB in a node that had grown them, and 160 MB in one that had loaded them. The factor depends on the kinds, so no constant would do.
Each node reports what its process has gained since it started, and the leader divides that among its cells by their saved sizes. Of a cell's runners, the lowest figure counts.
That was not enough: after a rolling restart, the cluster once did not settle. A node that had kept two of its cells still had 175 MB, which made each seem to need 65.
So no cell's factor is over one and a half times the lowest of any node.

| Option | Outcome |
|---|---|
| Go by the three levels alone | On paper: from `low` to `exhausted` is 12% of the limit, and one cell may be more. It remains the rule until `upgrade finish`, since version 4 has no report. |
| Fill nodes until they would be exhausted | On paper: each checkpoint adds 20 to 40 MB for a moment, so writes would stop again and again. |
| Fill them until they would be low | On paper: a node that returns to a cluster at 85% would never get all its cells back. |
| Until low, or until exhausted if it then has no more than the fullest node | Chosen. A drain may also use that room. |

**Freed memory does not come back.** A node that went from eight cells to five stayed at 250 MB, and with one cell at 219 MB. The small rows of all cells seem to share the allocator's pages.
The first guess was that the allocator hoarded. That is 30 to 40 MB, and the gauge now collects it before it calls a node low. mimalloc's options `page_full_retain`, `page_reclaim_on_free` and `generic_collect` did not help.
So an exhausted node gives up cells until it is ample, and then takes those of the next. That needs only one node with room.

**Edits.** All cells read their states again at once, which added 55 to 70 MB to 350. A node that has less than half of its use left now restores one large cell at a time, which adds about 20.

**Costs.** Cells may run without a twin where they had one before. A resized cluster keeps its old cut while any node lacks room for its cells twice.
On a node that is over about 60% full, an edit pauses the outputs of large cells for longer. That was not timed.
