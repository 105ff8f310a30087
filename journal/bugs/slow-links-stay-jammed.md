# An overloaded cluster with shards on slow links stayed jammed

**Found by** the author of ingest shards, in the simulator.

**How it showed.** 40 nodes on links of 100 Mbit/s got a storm of 30 times their load, and lost 15 of their number for a second. No write was acknowledged for over 5 s after all were back.

**Cause.** A shard's primary always sent up to 12 MB with copies, which is a second of such a link. After a second the gateways asked for everything again, and those repeats were sent too.
Gateways also sent the primary all that they got, so batches that it refused filled the link on which its answers came.

**Fix.** A primary still takes in 12 MB, but sends only what its links save in 300 ms, and refuses what has waited that long. A gateway limits what is unanswered once a shard refuses or is slow.

**Failed attempt.** With the primary's limit alone, 2 of 8 seeds of a smaller scenario still starved a gateway. The second cause was not in [the first analysis](../full-links.md#what-is-left).

**Cost.** For 5 s after a refusal or a slow answer, a gateway may refuse a burst that the shard could have taken. The highest rate with shards was not measured again.

**Tests.** `shards_on_slow_links_do_not_jam` plays `scenarios/cases/slow-links-overloaded.toml`: 8 of 8 seeds failed before, and none of 16 after. The first scenario is now `scenarios/halvard/slow-links-full.toml`, and its seed passes.
