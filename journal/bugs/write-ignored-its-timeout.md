# `write` gave up after 10 s, whatever `--timeout-s` said

**Found by** a model tester of the newcomer's path.

**How it showed.** `write --timeout-s 60` failed after 10 s of an outage of 15 s.

**Cause.** Connecting and looking up the names had the client's own limit, and only the write had the flag's.

**Fix.** One deadline holds for connecting and writing, and no names are looked up.

**Cost.** A wrong address is reported after 30 s by default, not 10.

**Tests.** `crates/wavefront/tests/repeats.rs`, and `tests/finds/newcomer/write_ignores_its_timeout.py`.
