# A meter had two keys

**Found by** a model tester.

**How it showed.** With `--hash-keys`, meter `1001` counted twice if one file had it in a column of keys and another as a column's name. So did a UUID as text and in Parquet's own type.

**Cause.** A number in the place of a name was hashed, and a UUID was printed as bytes.

**Fix.** One function makes all hashed keys. Simply changing the key would have counted every meter twice for those who only ever had such files, and the cluster cannot tell which key a user has: a writer may not read. So `--hash-keys` refuses where the two rules differ, and `=names` or `=legacy` says which holds.

**Cost.** Such files need that word.

**Tests.** `crates/wavefront/src/import/misread_tests.rs` and `input/parquet/tests.rs` beside it.
