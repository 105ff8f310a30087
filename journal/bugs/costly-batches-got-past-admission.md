# Costly batches got past admission

**Found by** a model tester.

**How it showed.** Small batches for a costly keyed reactor made outputs up to 15 s late. So did a burst after cheap batches, or through ingest shards.

**Cause.** The limit was in bytes, was learnt too high, and grew during waits that its own load had caused. Shards had none.

**Fix.** Each costly source has [a limit in keys](../admission-by-work.md), at the leader or at each primary. An overload earns no allowance for a stall.

**Cost.** Batches for such sources are unpacked once more. A load for a user's keyed kind begins with 1,200 keys a cell, and grows fourfold in each round.

**Tests.** `apart::so_is_a_flood_of_small_batches_for_a_costly_reactor`, those in `ingest/gauge.rs`, and the scripts `record/burst_gets_past_admission` and `record/steady_overload_stalls_outputs_again_and_again`.
