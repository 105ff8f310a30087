# Shards jammed slow links

**Found by** the simulator and a model tester.

**How it showed.** Beside bulk writers on links of 20 Mbit/s, a small write waited 40 s.

**Cause.** Gateways and primaries sent repeats while the first copy was still in line. A link that the quorum did without queued without end, and answers waited in it. A primary gave small batches no room on its links.

**Fix.** No repeat follows a copy that is in line. A jammed link gets no new blob if a quorum remains, shares only as its runner asks for them, and little from gateways. Answers go ahead of blobs. At a primary, writers take turns, and each size has a quarter of the links.

**Cost.** A node behind a jammed link misses blobs, and is refilled.

**Tests.** The script `record/writer_starves_with_shards_on_slow_links`, and `overload::shards_on_slow_links_starve_no_writer`.
