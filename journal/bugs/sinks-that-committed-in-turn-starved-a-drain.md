# Sinks that committed in turn starved a drain

**Found by** the simulator, in seed 310785945. For a while it hid the bug, by having all sinks commit after a refusal.

**How it showed.** Each refusal of a drain named one of six sinks. That one committed, and the next try named another. By the time the sixth had committed, the first was behind again.

**Cause.** Every try demanded that all sinks be past the latest checkpoint, which moves on.

**Fix.** The leader remembers the checkpoint of the first refusal for two minutes, and repeats are judged by that. So each sink must commit once.

**Cost.** A drain that does not fit beside the sinks' history now begins, and writes may then wait for their next commits. The two minutes bound how slow such sinks can be. A new leader begins another round.

**Test.** `a_refused_drain_asks_each_sink_for_one_commit_unless_that_was_long_ago`, and `scenarios/regressions/sinks-commit-in-turn-for-a-drain.toml`.

At first all drains shared that round. So a second node's drain began beside a sink that had stopped committing, and waited for it. `storage/sink_loses_history_despite_the_guard EVENT=drain` showed that. A round for each node was not enough, since both drains had been refused together. So a drain that begins now ends all rounds.
