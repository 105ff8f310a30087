# With many writers, a lost leader stopped writes for 6 to 10 s

**Found by** a model tester of the core under faults.

**How it showed.** 100,000 writers took turns, with 50,000 batches a second. The next leader took 6 to 10 s to take over, and was at times deposed for that.

**Cause.** A new leader admits all batches since the checkpoint again, and a resting writer's takes about 15 µs. That work did not count towards the next
checkpoint. The writers' table is whole in each checkpoint, so the larger it grew, the rarer they were. A shard has neither fault, but came only with 131,072 names.

**Fix.** Putting a writer to rest counts as work to replay. And once some writers rest, the table's bytes count towards a shard as the names do. Counting the work
alone would not do, since a table of 100 MB can be saved only every few seconds.

**Cost.** A cluster with more than `busy_writers` writers and over 2 MB of receipts now gets a shard, and each write then waits for one more save.

**Tests.** `writers_that_take_turns_count_as_work_and_get_a_shard_for_their_receipts` in `protocol/dedup_table.rs`, and `tests/finds/record/many_writers_stall_the_cluster.py`.
