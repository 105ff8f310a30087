# A migration or a drain took the room of a named sink's history

**Found by** a model tester of the fixes.

**How it showed.** Disks are 52% full of a sink's history. A migration of all state, or a drain from five nodes to three, succeeded, and the sink got 410.

**Cause.** `Space::for_change` counted that history as free, and no drain asked whether it fits those that stay.

**Fix.** A change may write only [what leaves that history its room](a-sink-and-a-large-state-fill-the-disks.md). A drain that lowers `k` is refused if the larger share of it
would not fit most of those that stay. Both get 429 with the sink's name.

**Failed attempt.** The first check doubled what the emptiest disk held. A model tester of the fixes showed that it refused to replace a node of three, where all have whole copies.
It also missed the old code beside the new, nodes that are down, and a leader that had no reports yet. Nodes now report how much of that history is coded, and a new leader answers 503 until it knows.

**Left.** An eviction is not refused, but [its refill waits](a-refill-cost-a-sink-its-history.md). The second check [still admitted too much](an-admitted-drain-never-ended.md).

**Tests.** `storage/sink_loses_history_despite_the_guard` with `EVENT=migrate` and `EVENT=drain`. It now takes a refusal that names the sink, if the same request succeeds once that has caught up.
`replacing_a_node_is_refused_for_a_sink`, and the other cases of `admitted_drain_takes_a_sinks_room`.
