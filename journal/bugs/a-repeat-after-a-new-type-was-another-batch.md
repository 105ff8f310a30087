# A repeat after a new type was another batch

**Found by** a model tester.

**How it showed.** A batch with an int beyond 2^53 was repeated after its source had become a float, and got `sequence_reused`. A writer that sent it anew counted it twice.

**Cause.** A digest has the values in the form that their types give them. Only a batch that no longer fitted came with the digests of other types.

**Fix.** If such a batch fits and gets that refusal, the node asks again with those digests. That stand-in can only get a receipt, so no message or saved byte has changed. It covers HTTP, and gRPC batches with the numbers of an earlier graph, which is how the clients repeat.

**Cost.** On an edited graph, a look at each value of a batch that names its sources. Two batches under one `seq` that differ only in what a float rounds away count as one.

**Tests.** `digest::tests::a_saved_batch_is_known_after_its_sources_got_other_types`, and `changes/repeat_after_an_edit_is_called_another_batch`.
