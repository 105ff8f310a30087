# A migration or a drain took the room of a named sink's history

**Found by** a model tester of the fixes.

**How it showed.** Disks are 52% full of a sink's history. A migration of all state, or a drain from five nodes to three, succeeded, and the sink got 410.

**Cause.** `Space::for_change` counted that history as free, and no drain asked whether it fits those that stay.

**Fix.** A change may write only [what leaves that history its room](a-sink-and-a-large-state-fill-the-disks.md). A drain that lowers `k` is refused if the larger share of it
would not fit most of those that stay. Both get 429 with the sink's name.

**Left.** An eviction is not refused. The share is judged by the emptiest disk, which overstates it if each node has been a keeper for some of the history.

**Tests.** `storage/sink_loses_history_despite_the_guard` with `EVENT=migrate` and `EVENT=drain`. It now takes a refusal that names the sink, if the same request succeeds once that has caught up.
