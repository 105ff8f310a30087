# Ctrl-C early in a Python write lost the batch

**Found by** a model tester of the clients.

**How it showed.** After Ctrl-C 20 ms into a large write, `settle()` gave `None`, and nothing was saved.

**Cause.** The writer held a batch only once it was encoded.

**Fix.** The first statement of `write` keeps its argument, and has no call at which Python could take a signal. Every later step can be
repeated by `settle()`. An iterator that was interrupted cannot be read again, so `settle()` raises `NotSent` and saves no part of it.

`wavefront write` had the same gap: Ctrl-C or SIGTERM ended it without the flags for a safe repeat. It prints them, as it does if its token
is refused between two sendings. A Rust future that is dropped leaves its batch with the writer, and `next_seq` tells whether it was taken.

**What cannot be mended.** An interrupt at the very call of `write`, before its first statement, is one before the call. `settle()` gives `None` then.

**Tests.** `test_ctrl_c_at_any_moment_of_a_write_leaves_the_whole_batch_to_settle` interrupts at each call that the writer makes.
`crates/wavefront/tests/repeats.rs` has the command, and `tests/finds/clients/python_ctrl_c_drops_the_batch.py` a real signal.
