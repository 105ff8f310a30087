# A sink that reconnected at an edit needed a replay

**Found by** the simulator, in seed 121 and in seed 1 of the drawn upgrades.

**How it showed.** A sink changed its node within 10 ms of an edit. It lacked two to five waves, and had to have them computed again from a checkpoint.
In seed 1 that took over 1.6 s, as each page came from another node. In seed 121 the replay met a reactor that is slow on old waves, so the sink fell 24 s behind, and could not catch up in time.

**Cause.** Runners dropped the old program's frames as the next took over, so only a watch that already had them could pass them on.
That was rare until [fingerprints](../recorded-outputs.md). Since then, a sink of a user's kind gets the last waves before *every* edit only after it, and the silence of a long hold itself makes it reconnect.

**Fix.** Nodes keep those frames for 3 s. A watch that begins before the edit is opened in the old program, and ends with it.
The frames outlast an election, if their own leader made the edit and no wave before it was run again.

**Cost.** Up to `history_memory_bytes`, and the old graph, stay in memory for those 3 s. If a runner is up but has lost the frames, the replay begins 250 to 500 ms later than it did.

**Tests.** `runners::a_sink_that_loses_its_node_or_its_leader_at_an_edit_needs_no_replay`, and both seeds, in which the sink still reconnects at the edit.

**What is left.**
- A replay of a user's kind fetches the states of each checkpoint only when it gets there, which costs two or three round trips each. Where checkpoints follow each other closely, a sink catches up slowly (seed 540001015 on `fc95c5ee`).
- After its first frame, a replay shows no sign of life while it waits. The simulator's sink then starts again (seeds 540004363 and 540004683 on `fc95c5ee`).
  The Rust and Python clients also keep the silent stream, so they should lose less. No fix was built.
