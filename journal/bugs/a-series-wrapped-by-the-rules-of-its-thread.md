# A series wrapped by the rules of its thread

**Found by** reading the code.

**How it showed.** A step of 2^192 + 5 showed as 5 under version 5, on a thread that had just run a wave of version 4.

**Cause.** How a sum carries beyond 192 bits is kept for each thread, and only the start of a wave set it.

**Fix.** Starting an engine, running a wave and making rows each set it.

**Test.** `mended_invoices::a_series_adds_up_by_its_own_rules_whatever_its_thread_has_run`.
