# Past 32 nodes, a drain beside dead nodes waited for their eviction

**Found by** the simulator, in seed 24004372.

**How it showed.** Of 63 nodes 8 were dead and 22 were being drained. 60 s after the last fault, none of those had left.

**Cause.** A leaver stays until the history outlives a minority of those who stay. With some of them dead, it must be cut again in larger shares.
Past 32 nodes that was not done, in the belief that a node could not tell the new cut from the old: live fragments there do not name their blobs.
But those of a refill do.

**Fix.** The history is cut again at any size.

**Test.** The regression `drain-beside-dead-nodes-of-forty`. All four seeds failed without the fix.

**Cost.** Until the leavers have left, the waves up to each new checkpoint are cut a second time.
