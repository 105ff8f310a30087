# One request's patterns exhausted a node's memory

**Found by** a model tester of bad input.

**How it showed.** A token that may write one source sent `set-aside` 30,000 patterns `*`, on 40,000 sources. The node grew from 29 MB past 1,500 MB.

**Cause.** The limit of 4,096 lay in one function, which this route went around for narrow tokens. And `Selection::lenient` kept each pattern's
matches before it dropped repeats, so even 4,096 patterns took 845 MB.

**Fix.** The node's functions that select take only a `Patterns`, which cannot be made past the limit. Every HTTP route and gRPC call makes it first, before
it checks the token's rights. The globs in `drop_state` have the same limit. A search passes over the names once, and keeps each signal once.

**Cost.** None.

**Tests.** `patterns_are_limited_on_every_route_for_every_token` in `crates/wavefront/tests/security.rs`, and `tests/finds/input/set_aside_exhausts_memory.py`.
