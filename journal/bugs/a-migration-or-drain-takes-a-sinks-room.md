# A migration or a drain takes the room of a named sink's history (open)

**Found by** a model tester of the fixes.

**How it shows.** Disks are 52% full of a sink's history. A migration of all state, or a drain from five nodes to three, succeeds, and the sink gets 410.

**Cause,** by reading. `Space::for_change` counts that history as free, and no change of the members asks whether it fits those that stay.

**Not tried.**

**Tests.** `storage/sink_loses_history_despite_the_guard` with `EVENT=migrate` and `EVENT=drain`.
