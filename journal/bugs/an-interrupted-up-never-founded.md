# An `up` that was stopped before the founding never founded

**Found by** a model tester of the operator's tools. It came with the fix that has a node write a record before its first hello.

**How it showed.** After Ctrl-C, the same command waited for ever. With `--restore` it was refused.

**Cause.** `up` took any file in a node's folder for a cluster, and left `--found` out.

**Fix.** It asks whether the anchor names a cluster, and if not, whether the folder has a roster or damage.

**Tests.** `operator/interrupted_up_never_founds` and `operator/interrupted_up_restore_is_stuck` in `tests/finds`.
