# Intact folders needed `--accept-loss` on machines whose nodes had run empty

**Found by** a model tester of the fixes.

**How it showed.** A stopped cluster's folders were moved to new machines, whose nodes had run once without data. Each logged `folder_is_old`, and only `recover --vouch --accept-loss` went on. 0.2.0 went on by itself, if the folders had more than one segment.

**Cause.** Since [an earlier fix](old-copies-around-a-power-cut-lose-writes.md), an anchor that names no cluster convicts a folder with a roster.

**The two cases cannot be told apart.** Stop a cluster, and copy its folders. In one story it stays stopped. In the other it goes on, and acknowledges a batch.
In both, its machines are then replaced, the new ones run without data, and they get the copies. Every byte that any node can read is the same in both stories, and so is every message.
In the first, going on is right. In the second it loses the batch. Only the operator knows which it is.

**Fix.** Such a node logs `folder_in_doubt`, with the cause and the remedy: remove the anchor, and start again. `recover` names that too. Before, the remedy came too late, since the first start had marked the folder as damaged.
Now only the anchors keep the doubt, until the node votes. The manual and the changelog have the step.

**The first fix fell short.** Another tester started nodes before their volumes were mounted, on machines that kept their anchors. The empty run's anchor then names the cluster, and the folder was marked as damaged.
Now the anchor of any damaged run that did not count gives only doubt. `operator/late_volume_marks_intact_folders_as_damaged` fails without that.
This case could be told apart, if an empty run kept the anchor that it found. [It does so now](../late-volumes-and-foundings.md).

**A limit.** If most nodes are on new machines that have run empty, the cluster waits for its operator. 0.2.0 went on there, also with old copies.

**Tests.** `operator/intact_folders_are_called_old_after_an_empty_start`, and `a_folder_that_comes_to_a_new_machine_after_an_empty_run_is_in_doubt_until_it_votes_or_its_anchor_is_removed`. Both fail without the fix.
