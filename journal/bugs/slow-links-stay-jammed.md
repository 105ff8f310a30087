# An overloaded cluster with shards on slow links stays jammed (open)

**Found by** the author of ingest shards, in the simulator.

**How it shows.** 40 nodes on links of 100 Mbit/s get a storm of 30 times their load, and lose 15 of their number for a second. No write is acknowledged for over 5 s after all are back.

**Cause.** A shard's primary always sends up to 12 MB with copies, which is a second of such a link. After a second the gateways ask for everything again, and those repeats are sent too.
Gateways also send the primary all that they get, so batches that it refuses fill the link on which its answers come.

**A failed attempt** (7a623ee). A primary sent only what its links saved in 300 ms, and a gateway halved what it had unanswered once a shard refused or was slow. The small scenario then failed in none of 16 seeds, against 8 of 8.
With the primary's limit alone, 2 of 8 still failed. But both limits took distance for a queue. A model tester of the fixes got only 45,000 of Halvard's plain 60,000 updates a second through on links of 50 ms,
with syncs 40 ms longer. That is worse than a jam under overload, so the change was undone. Another attempt should judge only the time above the least that was lately seen.

**Tests.** `scenarios/open/slow-links-overloaded.toml`, and by hand `scenarios/open/large/slow-links-full.toml`. `changes/shard_valve_refuses_plain_load` failed with that attempt.
