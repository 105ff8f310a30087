# Past reads kept a restarted node from becoming ready

**Found by** a model tester of storage.

**How it showed.** With 100 past reads a second on other nodes, `/readyz` still failed after 65 s.

**Cause.** The scrub gave way in every tick in which a blob was fetched.

**Fix.** It gives way in every other tick at most.

**Test.** `fetches_of_blobs_do_not_keep_a_scrub_from_ending` in `log/store/tests.rs`, and
`tests/finds/storage/past_reads_keep_restarted_node_unready.py`.
