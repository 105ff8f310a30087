# A founder that was stopped in its first write never founded

**Found by** a model tester of the fixes.

**How it showed.** Killed between making its first segment and writing to it, the founder said at its next start that it had lost its data. All nodes waited for ever.
That happened in 3 of 45 foundings that were killed just after `founded`.

**Cause.** Any segment without a record counts as a past, and a node with a past does not found.

**A failed attempt.** A segment that holds no more than one write can have left was taken for no past. But a lone founder whose only segment was emptied, and whose anchor is gone,
looks the same, and then founded an empty cluster. `a_lone_founder_that_lost_its_data_founds_nothing_until_both_are_removed` caught that, and the change was undone.

**Fix.** The two no longer look the same. A segment is written as `next.segment.part`, and gets its name once its first record is synced. So no crash leaves one without a record.
That takes as many syncs as before, and one more at a start.

A folder that 0.2.0 left in that way still did not found, as a model's review of the tests noticed. A founder of several nodes now takes one empty segment, without an anchor that names a cluster,
for an empty folder. If it has lost its data after all, the others tell it of their cluster. A lone founder still refuses, and says what to remove.

**Test.** `operator/stopped_founder_never_founds` has the founder killed inside that write, before the first byte and half way. It also makes the empty file itself. Each fails without its fix.
