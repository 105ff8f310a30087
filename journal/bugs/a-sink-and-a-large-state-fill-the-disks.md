# A named sink and a large state can fill small disks before writes are refused (open)

**Found by** a run of all checks. An earlier run had passed the same script.

**How it shows.** Three nodes have disks of 24 MB, of which a fifth is state, and a named sink commits nothing. After 35 batches each disk held 22 MB, and writes got 503 for lack of a leader,
where they should get 429 with the sink's name. After a restart of all, the nodes were not back within 30 s.

Eight runs side by side just afterwards all failed, and in one of them the sink got 410. Minutes later, three runs each of that build and two earlier ones passed, in less than half the time.

**Cause.** Not diagnosed. Neither is it known what made the failing runs slow.

**Not tried.**

**Test.** `storage/full_history_costs_a_named_sink` with `STATE=1`, which is unchanged. It shows the bug only now and then.
