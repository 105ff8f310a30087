# A shared Python writer gave a thread the receipt of another's batch

**Found by** a model tester of the clients.

**How it showed.** Two threads wrote with `timeout=` through an outage. Both got `Unsettled` and called `settle()`, as the manual says. One
batch was lost, and its thread had a receipt.

**Cause.** `Unsettled` had two meanings: "your batch is held", and "another is held, so yours was dropped". `settle()` knew no owners.

**Fix.** A writer has a queue, and each batch belongs to the thread that gave it. Whichever thread has the turn sends the first open batch and
leaves its outcome for the owner, so a thread that has gone away holds nobody up. `Unsettled` always means that the batch is held.
A thread that writes before it has settled its own batch gets the new error `NotSent`. A `timeout` also limits the wait for the turn.

**What was weighed.** Holding that second batch too would count twice for a program that wrongly retries `write` after `Unsettled`.
Strict ownership would strand a batch that one thread of a pool writes and another settles, so a thread without an open batch takes over one that was left.

**Cost.** A program that caught `Unsettled` for the second meaning must catch `NotSent`. `test_a_write_waits_out_the_loss_of_a_majority` expects that.

**Tests.** The first three of `clients/python/tests/test_exactly_once.py`, and `tests/finds/clients/python_settle_reports_another_threads_batch.py`.
