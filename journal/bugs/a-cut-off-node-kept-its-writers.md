# A node that was cut off while the disks were full kept its writers for good

**Found by** the simulator, in seed 131. It came with the fix that names full disks in a 429.

**How it showed.** Most disks filled, a node was cut off, and the others got room again. One writer never had another receipt.

**Cause.** The node went on answering 429, by the last leader's word. Clients stay with a node that says so, and leave one that says 503.

**Fix.** A node says that the disks are full only while a majority answers its probes.

**Test.** `scenarios/regressions/cut-off-with-full-disks.toml`. 7 of 8 seeds failed before, and none of 40 after.
