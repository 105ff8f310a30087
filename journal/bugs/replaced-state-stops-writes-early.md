# Replaced state stops writes early

**Found by** the simulator, in seed 52001225, and traced by a model tester of the fixes. It shrinks to two nodes without faults.

**How it shows.** Writes get 429 for a named sink on disks that are 60% full, beside a state of 7.5% of a disk. The documented step is at 71%.

**Cause.** A node takes all blobs since the floor for its share of the state (`BlobIndex::state_bytes`), also those that were replaced: 297 KB for a state of 166 KB.

**Fix.** The leader knows the size of the latest checkpoint, and tells each node its share.

**Test.** `scenarios/regressions/write-refused-early-for-a-sink.toml`.
