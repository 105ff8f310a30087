# Syncs that failed for 13 s made nodes delete history

**Found by** a model tester of storage.

**How it showed.** With 68 GB free, each node deleted its oldest segment, and a named sink got 410.

**Cause.** A node shed a segment after each 10 s of failed appends, whatever the error.

**Fix.** It sheds only when a segment's write finds no space or quota.

**Test.** `errors_that_pass_cost_no_history` in `log/store/tests.rs`, and `tests/finds/storage/passing_write_error_deletes_history.py`.
