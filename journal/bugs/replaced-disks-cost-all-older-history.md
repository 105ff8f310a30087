# Replacing disks in turn soon cost all older history

**Found by** a model tester of storage.

**How it showed.** With the history at its budget, two of three nodes got empty disks in turn. Soon all history from before that went in one
step, a named sink's too.

**Cause.** Refills shared segments with new waves, and a segment goes only when its newest wave does. So a refilled node could free nothing
before the wave of its refill.

**Fix.** A node gathers up to 4 MB of a refill, and writes it into a segment of its own. That begins with an empty record, since each start
reads every segment's first. Refills under 1 MB still go with the new waves. Two open segments at once were rejected: summaries and anchors
rest on one order of records.

**Test.** `refilled_history_can_be_deleted_oldest_first` in `log/store/tests.rs`, and
`tests/finds/storage/replaced_disks_drop_all_history.py`.

**Cost.** Two more files and three more syncs for each 4 MB of a refill, during which that node acknowledges no wave.
