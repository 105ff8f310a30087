# Replaced state stops writes early (open)

**Found by** the simulator, in seed 52001225, and traced by a model tester of the fixes. It shrinks to two nodes without faults.

**How it shows.** Writes get 429 for a named sink on disks that are 60% full, beside a state of 7.5% of a disk. The documented step is at 71%.

**Cause.** A node takes all blobs since the floor for its share of the state (`BlobIndex::state_bytes`), also those that were replaced: 297 KB for a state of 166 KB. No fix was tried.

**Test.** `scenarios/open/write-refused-early-for-a-sink.toml`.
