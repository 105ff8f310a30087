# A sink waited a second for a blob that had expired

**Found by** the simulator, in `reader-gives-up-before-the-leader`, once it timed sinks that replay.

**How it showed.** Most disks had lost a blob. A named sink waited a second on one node, and another on the next, before it was told that its history was gone.

**Cause.** A blob that nobody has may still be on its way, so a search goes on for a second. It did so also after the leader had given that history up.

**Fix.** For an expired wave, the replay ends as soon as all that are up have answered.

**Test.** That regression, which failed in its own seed without the fix.
