# A Rust writer with an empty name wrote as one that was dropped

**Found by** a model tester of the clients.

**How it showed.** `named_writer("", 1)` got the receipt of another writer's batch, and its own was not saved.

**Cause.** A pool gives a dropped writer's number to the next, and on a stream an empty name means "as before".

**Fix.** `Writer::send` and `WriterPool::add` refuse an empty name. `write --writer ''` goes through the first. Over HTTP, and so from Python, the node refuses it.

**Tests.** `crates/wavefront/tests/repeats.rs`, and `tests/finds/clients/rust_writer_with_empty_name_takes_anothers.py`.
