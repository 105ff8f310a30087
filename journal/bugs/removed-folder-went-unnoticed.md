# A node whose folder was removed went on acknowledging

**Found by** a model tester of storage.

**How it showed.** Three nodes had their folders removed in turn, each when all were replicas. After a restart all 1,100 acknowledged
batches were gone.

**Cause.** A deleted file still takes writes and syncs. The measure dropped its error, and nothing compared the folder with the index.

**Fix.** After each sync the node checks that its open file is still the one at the segment's path. Each measure checks the same of the
folder, and lists it. A node whose folder is gone or replaced halts with the cause. A segment that is gone is damage like rot: it is
refilled, and the node is no replica until a checkpoint has replaced what it held.

**Test.** `nothing_is_synced_into_a_file_or_a_folder_that_is_gone`, `a_node_that_loses_its_newest_segment_…` in `log/store/tests.rs`, the
simulator's `remove-files`, and `tests/finds/storage/folder_removed_under_running_node.py`.

**Cost.** Two `stat` calls for each sync.
