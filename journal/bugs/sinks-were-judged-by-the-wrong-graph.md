# Sinks were judged by the wrong graph

**Found by** model testers of the clients and of the connectors.

**How it showed.** A sink of one bill was down while the bill got its last amount and was removed. It was refused for good, though the history had those frames.
And after any edit, a new named sink with a misspelt pattern beside a good one was accepted without a word.

**Cause.** The patterns were judged before the node knew where the sink starts: by the graph in force, and as if every named sink resumed.

**Fix.** If a pattern matches nothing now, the verdict waits for the first frame. For a snapshot each pattern must match. For a sink that resumes, one must,
in that frame's graph or in the one in force.

**Cost.** Such a refusal comes a wave later, or after the start of a replay. A sink is still refused if its only signals were both added and removed after its position.

**Tests.** `crates/wavefront/tests/readers.rs`, `tests/finds/clients/sink_loses_last_frames_of_removed_signal.py` and
`tests/finds/connectors/misspelt_output_is_accepted_after_an_edit.py`.
