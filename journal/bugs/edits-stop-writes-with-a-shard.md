# A run of edits stopped all writes if there was an ingest shard

**Found by** a model tester of the core.

**How it showed.** On 3 nodes with links of 20 ms and one shard, three edits a second let no write through for 20 s of 20. Each try got 503, and the status said `healthy`.

**Cause.** A shard refuses a batch that was packed for the graph before, and each change voids the blobs under way. The next change came before a new batch had a wave.

**Fix.** With shards, a program stays in force for 450 ms and four times what a wave takes to save, which is time for a write. Having shards translate old batches would not do: a change also voids their blobs.

**The first fix fell short.** It allowed for round trips alone. A model tester of the fixes slowed each sync by 110 ms, and writes stopped for 7 to 20 s again.

**Cost.** With shards, at most about two edits a second. Writes that meet a change still get 503, and are sent again.

**Tests.** `record/edits_stop_writes_with_shards`: 29 edits and 198 writes in 20 s, with a longest wait of 0.4 s. `operator/edits_stop_writes_with_a_shard_on_slow_disks`: a longest wait of 1.2 s. `scenarios/regressions/edits-in-a-row-with-a-shard.toml` fails without the fix.
