# An overloaded cluster with shards on slow links stays jammed

**Open.** Found by the author of ingest shards, in the simulator.

**How it shows.** 40 nodes on links of 100 Mbit/s get a storm of 30 times their load, and lose 15 of their number for a second. No write is acknowledged for over 5 s after all are back.

**Cause.** A shard's head always lets in 12 MB with copies, which is a second of such a link. See [full links](../full-links.md#what-is-left).

**Test.** `scenarios/open/large/slow-links-full.toml`. It takes minutes and much memory, so it is run by hand.
