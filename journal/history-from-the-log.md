# History from the log

**Problem.** Explaining an alarm, reading an old wave, resuming a sink, replaying and backing up all need the past. Halvard
changes about as many reactor outputs as it takes updates (37 million from 36 million in ten minutes), and every source's
value besides, so storing outputs with their causes would cost several times the log, on every wave, for questions that
are rarely asked.

**Choice.** Store nothing more. Everything is computed from a checkpoint and the blocks since, by one engine that holds only
the reactors upstream of the question. An explanation of one alarm took 32 ms.

## What proves a replay equal

| option | why not |
|---|---|
| compare with a sink's recording | the operator must have kept one, of every signal |
| compare with `read --wave` | that is a replay too, so it proves nothing |
| compare values at checkpoints | misses an output that was wrong for a while |
| compare values and each reactor's trail, the hash of its outputs that twins already compare | chosen |

So an archive must end with a checkpoint, and an export asks the leader for one. That made a backup the shortest archive,
and a restore needs to run no wave.

## Exports in pages

The first sketch streamed replies as a subscription does. A slow download would then have needed flow control in the
node. Saved blocks never change, so a page is a plain request with a cursor: the HTTP body asks for the next when the
client has taken the last, any node can answer, and an election costs one retry.

## Wave numbers after a restore

The old cluster goes on after its backup, so the backup's wave plus one goes back for its sinks. Adding a constant fails
when one backup is restored twice. The time in microseconds is above both, as no cluster makes a million waves a second.
It costs five more bytes for each wave number on the wire.

## Resuming from ten minutes back

Five nodes and 36 million updates, on 12 cores of a busy machine, one run each. The two logs differ: 284,000 waves on the
left and 162,000 on the right. One thread replays them offline in 19.0 s and 15.0 s.

| sink | one engine | four stretches side by side |
|---|---|---|
| one alarm | 0.8 s | 0.5 s |
| `*/alarm,grid/*,region/*`, which depends on nearly the whole graph | 20.8 s | 5.6 s |

I had guessed that fetching blocks was the cost. It was not: the one alarm fetches just as much. The profile is the engine
itself, on waves of 127 updates that touch cold memory, and waves cannot be merged because the sink is owed each frame.
Checkpoints make stretches independent, so they run in parallel. More than four would crowd out the node's live cells.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

Readers talk to the hub, a second state machine on a thread of its own (`serve/hub`). It asks the node for a few *feeds*, each for the union of many readers'
signals, and only as often as a budget allows. A live feed is a cell without outputs. A snapshot waits for a wave that the leader made after the request.
A keyed output's frame has the keys that changed, and the hub cuts each reader's keys from it. See Many readers.

A checkpoint lists at most 256 earlier ones, and every 64th block names the latest. So an old wave's checkpoint is found by reading one block, and a time's
wave by binary search (`history/seek.rs`). Each signal saves the wave of its last change, and an alarm saves how it rose, so an explanation needs no search.

The members repair the history for each other, so it survives one lost disk after another (`control/backfill`, and [why](lazy-repair-of-history.md)). Each tells the leader its *stock*: the waves of which it has
the block and all blobs, by *cut*. Fragments of one cut fit together (`protocol/cuts.rs`).

| Rule | Where |
|---|---|
| A member that may have lost a wave is a replica only while k + f others hold one cut of it. Of those that only missed it, as many are no replicas as it is short of holders | `coverage.rs` |
| A wave before the floor is repaired once one more loss would take over half of its slack, for all that lack it | `coverage.rs` |
| A *cutter* reads 2 MB at a time, and sends straight to the takers. The leader only deals out the stretches | `repairs.rs`, `cutter.rs` |
| A taker gets a further shard of the code that the wave has, the one for its slot. So no other disk gains anything | `recode.rs` |
| All get a new cut only if the old code is too wide, costs twice as much, or is one of two that the wave was sent in | `coverage.rs` |
| A code that is too wide is freed only once the new cut is covered | `log/store/replaced.rs` |
