# An overloaded cluster with shards on slow links stayed jammed

**Found by** the author of ingest shards, in the simulator.

**How it shows.** 40 nodes on links of 100 Mbit/s get a storm of 30 times their load, and lose 15 of their number for a second. No write is acknowledged for over 5 s after all are back.

**Cause.** A shard's primary always sends up to 12 MB with copies, which is a second of such a link. After a second the gateways ask for everything again, and those repeats are sent too.
Gateways also send the primary all that they get, so batches that it refuses fill the link on which its answers come.

**A failed attempt** (7a623ee). A primary sent only what its links saved in 300 ms, and a gateway halved what it had unanswered once a shard refused or was slow. The small scenario then failed in none of 16 seeds, against 8 of 8.
With the primary's limit alone, 2 of 8 still failed. But both limits took distance for a queue. A model tester of the fixes got only 45,000 of Halvard's plain 60,000 updates a second through on links of 50 ms,
with syncs 40 ms longer. That is worse than a jam under overload, so the change was undone.

**Fix** (`ingest/valve.rs`). Both limits are back, and judge only the time above what the way takes with no queue. That baseline rises only under the least load.
The gateway's valve stays wide open until a queue has made an answer a second late, which is when repeats begin.

**Steps on the way.** With the valve alone, 6 of 8 seeds still failed: the primary's first burst made a wave over 2 s late. With both, quick refusals opened the valve again, and the jam came back.
Then a writer starved, since those that had just been answered took each place that came free. So half of the room is now kept for writers that have had no turn in the last second.

**Result.** The small scenario fails in 1 of 48 seeds, against 8 of 8, and the large one in 0 of 8. The one that is left is no jam: some 400 batches a second are saved, but one writer is refused for 5 s.
That is `scenarios/apart/overload-starves-a-writer.toml`, which [turns](../writers-take-turns.md) are for.

**Cost.** In the simulator, on links of 40 to 50 ms with two shards, the start of a tenfold storm got 108 of about 1,300 batches refused once, where none was before. Plain load and the recovery from a lost leader were as before.
On real processes with links of 50 ms and syncs of 250 ms, which neither build can carry, 34,600 updates a second got through against 38,000 (one run each).

**Tests.** `overload::shards_on_slow_links_do_not_jam`, the tests in `valve.rs`, and by hand `scenarios/halvard/slow-links-full.toml`. `changes/shard_valve_refuses_plain_load` failed with the first attempt.
