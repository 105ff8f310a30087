# Lent writers got past admission

**Found by** a model tester. With 64 bulk writers on 16 nodes and a slow cell, outputs were 15 to 32 s late, and a writer of single updates got no receipt for 25 s.

**Cause.** A batch that the leader sent back went to its shard unasked, and a gateway forgets the loan of a writer that it has refused for 5 s. Nor did anything limit what the shards gave a plain region in one wave.

**Fix.** A batch leaves the gateway only through the admission of its way (`ingest/gateway/holds.rs`). Each primary has a gauge for each region (`ingest/loads.rs`). A blob of which the deduplicator drops most earns no room there: in the simulator, the batches behind one that was refused passed at once, and the next waves then took 4 s.

**Cost.** Bulk starts with one batch for each shard, and grows fourfold with each wave that passes.

**Tests.** `a_redirected_batch_waits_for_room_at_its_shard_and_is_refused_if_none_comes` and `lent_writers_that_overload_a_cell_are_refused_before_outputs_are_late`.
