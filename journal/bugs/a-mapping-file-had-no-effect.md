# A mapping file with `from` and `to` had no effect

**Found by** a model tester.

**How it showed.** The import succeeded, and the present contract did not hold.

**Cause.** A reading with an end is due at its end, and the import did not know which sources are mappings.

**Fix.** `Resolve` tells it, and such a row is refused unless `--no-spans` is given. Dropping the end unasked would let a contract that has ended hold on.

**Cost.** None. A source that no reactor reads yet is not known to be a mapping.

**Tests.** `crates/wavefront/src/import/misread_tests.rs`.
