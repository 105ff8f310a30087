# A node that started on a full disk never deleted its history

**Found by** a model tester of storage.

**How it showed.** Three nodes started on disks that another file had filled. They elected nobody and deleted nothing.

**Cause.** A node deletes only up to its synced floor. That began at 0, and only an append raised it.

**Fix.** It begins at the floor that was read. That is the floor of a saved checkpoint, whatever this disk goes on to keep.

**Test.** `a_node_that_starts_on_a_full_disk_makes_room` in `log/store/tests.rs`, and
`tests/finds/storage/restart_on_full_disk_never_frees_history.py`.
