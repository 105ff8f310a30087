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
