# On very slow links, wide sinks or checkpoints cause elections (open)

**Found by** a model tester of a record of clients' requests.

**How it shows.** 20,000 `linear` reactors read one source, which is written about 50 times a second. With 20 Mbit/s for each of five nodes and three subscribers of all, there was one election
in 25 s, in 3 of 3 runs, and at 50 Mbit/s none. With 10 Mbit/s and no such subscriber there were 5 to 7, and some writers waited 6 s.

**Cause,** likely. Live frames need no credit (`protocol/delivery.rs`). A checkpoint of 560 KB goes into the blocks at a fixed rate, whatever the links carry (`control/checkpoints.rs`).
In the debug log, elections follow `checkpoint_started`, and leaders resign as far slower than the others.

**Not tried.**

**Test.** `record/slow_links_cause_elections`, also with `--checkpoints`.
