# Python's `Keyed` showed one key of 260,000, and no error

**Found by** a model tester of the clients.

**How it showed.** The snapshot was an error for its size. The next change cleared that error.

**Cause.** `Keyed` took every error for a failed run, which the next change ends.

**Fix.** That error stays until another snapshot. It is known by its text, which the test pins: a copy that resumes has no snapshot either, and a run may fail in between.
Rust's `Keyed` never takes the error, as `Frame::get` returns it, and `is_whole` stays false.

**Tests.** `test_a_copy_that_missed_its_snapshot_keeps_saying_so`, and `tests/finds/clients/keyed_copy_hides_that_it_lacks_keys.py`.
