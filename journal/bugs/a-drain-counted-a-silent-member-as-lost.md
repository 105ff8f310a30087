# A drain counted a silent member as a lost disk

**Found by** a model tester.

**How it showed.** Of four nodes, one was down while readings came, and another was drained. One lost disk then lost all 8 stripes, though the silent node returned intact.

**Cause.** A change of the members excused any member that had been silent for 10 s. The model took such a member for one of the minority, so it saw no harm.

**Fix.** `SideChange::excuses` in `types/rules.rs`. A drain excuses nobody, and the stripes get a narrower code if too few of those that stay are able. That also ends a drain beside a disk that fails for good. [The design](../proof-before-loss.md) has the options.

**Cost.** Such a drain waits 10 to 20 s, writes the stripes again, and leaves each node a larger share. An eviction may wait for other silent members.

**Test.** The model `stripes --without silence-is-no-loss`, and `a_drain_beside_a_silent_member_or_a_failing_disk_ends_with_a_narrower_code`.
