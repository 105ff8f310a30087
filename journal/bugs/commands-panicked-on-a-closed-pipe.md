# `backup` and `export` panicked on a closed pipe

**Found by** a model tester as a newcomer.

**How it showed.** The file was whole, and the command ended with 101.

**Cause.** The standard `println!` panics if its reader has left.

**Fix.** These commands, and the others that had it, use that of `anstream`, which does not. `keys token` keeps it, as a token that nobody got is a failure.

**Tests.** `a_reader_that_has_left_fails_no_backup`, and `tests/finds/newcomer/backup_panics_on_a_closed_pipe.py`.
