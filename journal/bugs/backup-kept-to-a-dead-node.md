# `backup` failed with its node, though others went on

**Found by** a model tester of the operator's tools.

**How it showed.** The node was killed during the download, and the command failed.

**Cause.** It made one attempt on one node.

**Fix.** `backup` and `export` ask as other commands do, through a failover, and begin a broken download again up to twice.

**What is left.** A node that is paused during a download is left only after 300 s.

**Tests.** `a_backup_that_breaks_off_begins_again_on_another_node`, and `tests/finds/operator/backup_ignores_other_nodes.py`.
The script finds the draft among the command's open files. It first looked in the folder, and so could not run once drafts had no name.

`replay` failed with its node too, since it read the archive as it came. It now downloads it first, as `backup` does (`operator/replay_ignores_other_nodes`).
