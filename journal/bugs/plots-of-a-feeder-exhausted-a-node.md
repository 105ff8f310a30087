# Plots of a feeder exhausted a node

**Found by** a model tester.

**How it showed.** Sixteen requests for one feeder's day took a node with `memory_bytes` of 1.5 GB to 4.6. On 150 machines, one read of all signals exhausted two nodes.

**Cause.** Replays were admitted by count, and each was judged alone against 4 GiB. Scans and snapshots were not counted in bytes at all.

**Fix.** [They draw on one budget, which follows the node's free memory](../read-budget.md). A scan holds 32 pages of values at most. `bench --no-verify` reads only one key.

**Cost.** A large replay takes one more round trip, and may wait or get 429.

**Tests.** Those of `read_budget`, `history::loading`, `serve::scans` and `shares`.
