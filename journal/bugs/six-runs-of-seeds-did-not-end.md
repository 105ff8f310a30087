# Six runs of seeds did not end in 100 s

**Found by** the sweep of 100,000 seeds on 0.2.0 (K22).

**How it showed.** Played one by one on 0.2.0, one seed of each run took over 100 s, and the other 144 under 10 s.

**Cause.** No loop was seen. In all six the simulated time went on. One stack of each, after 35 s, showed where the work was:

| Seeds | Work |
|---|---|
| 11914171, 11939336, 11964086 | Reactors. In the first two, a bill priced its amounts anew in a replay |
| 11932765, 11985590, 11998826 | 63 or 150 nodes with many blobs. Two were in `BlobIndex::segment`, which looks at every blob whenever a segment ends, and one read a disk at a start |

**Not fixed.** Nothing was made faster, so such seeds can still take minutes. After this release's fixes, all six were played to their ends, and passed in 55 to 205 s on a busy machine.

**K27's four latent faults.** `Path::excuse` stops at the present, the directory forgets unused addresses, and a writer's patience no longer shrinks.
A task without a branch in `node/jobs.rs` still compiles, but now fails `the_node_takes_the_outcome_of_every_task` in `crates/core/tests/layers.rs`.
