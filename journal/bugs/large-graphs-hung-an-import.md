# Large graphs and wide files hung an import

**Found by** a model tester.

**How it showed.** With 40,000 sources, a forgotten `--source` got no answer in a minute, and two rows of 40,000 columns took 17 s.

**Cause.** Each unknown name searched all signals for a hint, and each column searched all others.

**Fix.** Both are looked up in tables.

**Cost.** None.

**Tests.** `crates/wavefront/src/import/misread_tests.rs`.
