# Wide decimals got other keys than 0.4.0 gave them

**Found by** a model tester.

**How it showed.** With `--hash-keys`, a Parquet column of `decimal256` meters changed its keys at the upgrade.

**Cause.** 0.4.0 printed decimals of over 16 bytes in hex, and so hashed them as names. Now they are numbers.

**Fix.** As for UUIDs, such a file needs `--hash-keys=names` or `=legacy`.

**Cost.** None.

**Tests.** `import/input/parquet/tests.rs`.
