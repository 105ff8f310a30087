# A Python writer that repeated its batches counted one twice

**Found by** a model tester of the clients, in two ways.

**How it showed.** The first run had an invalid batch. The repeat counted a good one twice if a node died meanwhile, or if it was over 64 batches long.

**Cause.** Whether an invalid batch used up a number depended on faults and on its age, so two runs numbered their batches differently.

**Fix.** Every batch that the cluster refuses is replaced by an empty one under its number. If a repeat finds that empty batch where it has a
valid one, as when the missing source was added meanwhile, it gets `Invalid` again. If the number of an invalid batch holds other updates, the
first run gave it none, as the client of 7880328 did, and the repeat gives it none either.

The Rust client stops at a refused batch, and its caller chooses the next number. Its manual says to fill that number with an empty batch.
The client cannot do so itself, since later batches that are on their way would then be saved behind the refused one.

**What is left.** More than 64 batches back the cluster has no digest, so a refused batch gets `AlreadySaved` like a saved one. Nothing counts twice by that.
A first run by the earlier client, with a refused batch, must not be repeated from more than 64 back. A token that may write nothing cannot fill a number.

**Cost.** A refused batch takes one more request, and `next_seq` moves on after it.

**Tests.** The tests of repeats in `clients/python/tests/test_exactly_once.py`, `tests/finds/clients/python_replay_counts_a_batch_twice.py` and
`python_long_replay_counts_a_batch_twice.py`. One test had a mock call a saved batch invalid, and expected the client to take a number in use for its own.
That guess was the cause here. `test_a_batch_that_is_saved_before_its_source_is_removed_gets_its_receipt` replaces it, with a real removal.
