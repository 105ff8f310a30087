# A Python writer that repeated its batches counted one twice

**Found by** a model tester of the clients, in two ways.

**How it showed.** The first run had an invalid batch. The repeat counted a good one twice if a node died meanwhile, or if it was over 64 batches long.

**Cause.** Whether an invalid batch used up a number depended on faults and on its age, so two runs numbered their batches differently.

**First attempt.** Every refused batch used up its number, as an empty batch. That lost rows: see `python-refusals-used-up-numbers.md`.

**Fix.** A refused batch takes no number, and a named writer leaves a note of the refusal in the cluster. A note is a writer whose name is a hash of
the writer, the number and the batch, so no format changes. A repeat that finds a number used reads the note, and gives the first run's error. The note is
withdrawn if the batch is saved after all. If a refusal follows a lost answer, an empty batch must still shut out the earlier attempt. That number gets a note first,
and every run steps over it, so faults shift nothing.

The Rust client stops at a refused batch, and its caller chooses the next number. Its manual says to fill that number with an empty batch.
The client cannot do so itself, since later batches that are on their way would then be saved behind the refused one.

**What is left.**
- A token that may write nothing can leave no note.
- Equal batches, of which one was refused and the next saved: see `python-repeat-missed-two-cases.md`.
- A killed run's note could arrive after the next run has saved that batch. That takes a paused node and an edit between the two (reasoned, not seen).

**Cost.** A named writer makes four more requests at its start, and three for each batch that it repeats. Each distinct batch that is refused leaves a name in the cluster.

**Tests.** The tests of repeats in `clients/python/tests/test_exactly_once.py`, `tests/finds/clients/python_replay_counts_a_batch_twice.py` and
`python_long_replay_counts_a_batch_twice.py`. One test had a mock call a saved batch invalid, and expected the client to take a number in use for its own.
That guess was the cause here. `test_a_batch_that_is_saved_before_its_source_is_removed_gets_its_receipt` replaces it, with a real removal.

**Runs that left no notes.** A long repeat of a run by 0.2.0's client counted 101 for 100 (`clients/python_repeat_of_a_run_by_0_2_0_counts_twice`).
The client now notes how many batches a writer had when it took over, and refuses to pass one of those that the cluster cannot compare (`_trust.py`).
0.3.0's client left no such note either, so its users are refused too, and `vouch()` is for them.
To refuse only at the first new batch, and only if the last 64 fit a shift, would have spared most of them. It was dropped: a job may store its place in the middle of the repeat, and then be ahead without knowing it.
