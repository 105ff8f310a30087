# A Python writer lost rows after its refused batches had used up numbers

**Found by** a model tester of the clients, in the first fix for `python-repeat-counted-a-batch-twice.md`. No release had it.

**How it showed.** In three ways. A job that retried a refused row 100 times and was restarted lost 36 rows. A job that ended on `Invalid` never got past that
row once it was valid. A job that answered `Invalid` with a mended batch lost one in a repeat of over 64.

**Cause.** Each refusal took a number. But a program makes other calls after `Invalid` than after `AlreadySaved`, so the count of calls differs between runs.

**Fix.** Refusals take no number, and leave a note: see that file. The Rust writer never had the fault, as it uses no number by itself after a refusal.

**What was weighed.** Using the number only once the program goes on with another batch mends the first two, and not the third. Judging an old batch by today's graph
is wrong whenever a source was added or removed since. Only a record of the first run can tell.

**Tests.** `test_a_job_that_is_restarted_at_any_point_counts_each_row_once`, and in `tests/finds/clients`: `python_retries_then_restart_lose_rows.py`,
`python_mended_batch_is_refused_for_ever.py` and `python_long_repeat_loses_a_batch.py`. Two tests of the first fix changed: one expected a denied batch to take a number.
The other compared the last 64 outcomes of two runs. It compares every refusal now, and the last 32 receipts, since void numbers are among the cluster's last 64.
