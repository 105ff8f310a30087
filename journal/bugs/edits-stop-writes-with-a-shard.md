# A run of edits stops all writes if there is an ingest shard (open)

**Found by** a model tester of the core.

**How it shows.** On 3 nodes with links of 20 ms and one shard, three edits a second let no write through for 20 s of 20. Each try gets 503, and the status says `healthy`.

**Cause.** By reading: a shard refuses a batch that was packed for the graph before, where the leader translates it, and each change voids the blobs under way. Nothing makes the next change wait for them.

**Not tried.** The shard could translate, or a change could wait until each shard's offers have had a wave.

**Test.** `record/edits_stop_writes_with_shards`.
