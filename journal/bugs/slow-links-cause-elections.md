# On very slow links, wide sinks or checkpoints caused elections

**Found by** a model tester of a record of clients' requests.

**How it showed.** 20,000 `linear` reactors read one source, which is written about 50 times a second. With 20 Mbit/s for each of five nodes and three subscribers of all, there was one election
in 25 s, in 3 of 3 runs, and at 50 Mbit/s none. With 10 Mbit/s and no such subscriber there were 5 to 7, and some writers waited 6 s.

**Cause.** A heartbeat passes other messages only in the outbox. It waited for a begun segment of up to 256 KiB, and for the 128 KiB that a socket may hold unsent.
At a quarter of 10 Mbit/s that is over a second, and a node is down after 550 ms. The first guess, that frames and checkpoints need a rate of their own, was wrong.

**Fix.** Both limits follow the link. A segment is what the peer has lately acknowledged in 25 ms, and a socket holds what it has lately taken in 25 ms. Both are at least 16 KiB, and at most what they were.

**A failed attempt.** The socket's limit first followed TCP's pacing rate. BBR keeps that high while little is sent, so a checkpoint's chunks found the large limit, and 5 of 5 runs had elections.

**Cost.** A large message on a quiet link goes in more segments, and the first 256 KiB of it in smaller writes.

**Tests.** `record/slow_links_cause_elections`: no election in 4 runs, nor in 8 with `--checkpoints`, on an overloaded machine. `segments_are_small_until_the_path_has_carried_much`, and the test in `peers/unsent.rs`.
