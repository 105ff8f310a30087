# One message jammed an input

**Found by** a model tester.

**How it showed.** 43,200 readings shared a long list as their time, and other readings waited for minutes. A message of 43,200 intervals was set aside, though it was within the limit.

**Cause.** The shared field was printed for each reading. And the limit counted the ends' bytes.

**Fix.** A field that is not the reading's own may have 1,024 bytes, which bounds the parsing too. The ends do not count.

**Cost.** Readings cannot share a longer value.

**Tests.** `crates/connect/src/route/tests.rs`.
