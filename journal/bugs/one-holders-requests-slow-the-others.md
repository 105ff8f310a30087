# One holder's requests slow the others

**Open.** Found by the author of tokens, and listed in the manual.

**How it shows.** One holder writes large batches in 16 loops. Another holder's write and read then take several times as long.

**Cause.** Holders [share the limits on what they keep open](one-token-shut-the-others-out.md), but nothing limits a rate, and all batches wait in one queue.

**Test.** `tests/finds/input/one_holders_requests_slow_the_others.py`. It compares times, so it may pass.
