# Changing the graph between two waves

[A later entry](edits-and-state-in-place.md) replaces how state is carried, and lifts the limit.

## The problem

Operators move a transformer between feeders, add meters and retune alarms every day. A restart for each would lose state or
stop the outputs. The cut into cells follows from the graph, so a change renumbers every signal, cell and route, and batches lie
in the log packed by route. The leader may die at any moment, and sinks must never get one wave under two graphs.

## Options

Only the last was built, so the others have reasons and no numbers.

**Log the new program, and let waves go on.** Writers would never wait. But a migration can fail on the state at that very
wave, after later batches were acknowledged under the new program, and then nothing can be refused. A new leader would also
have to run the old program up to the change before it could start the new one.

**Save the new checkpoint in chunks, like any other, and switch after the last.** This was the first plan. The blocks that
carry the chunks are waves, and their meaning depends on whether the last chunk is saved. One leader can find half the chunks and
release those waves under the old graph, and the next can find them all. Preventing that takes a special rule for the saved mark
in every later term.

**Hand state over inside the nodes.** No state would cross the network. But it needs a cut that stays as it is, and a
second way for a runner to start, which every fault would then have to be tested against.

**Hold the waves, and put the whole new checkpoint into one block.** The block is in the log or it is not. Before it, a
failure only means going on as before. Runners start from it at once, as they run any wave before it is saved. The price is the
hold, and a limit of 48 MiB on the state.

To keep the hold short, all else comes before it: decoding, cutting, unpacking on every node, and a trial on the latest
checkpoint, which refuses most bad migrations without any hold. Only new and migrated signals pass through an engine.

## Measured

Halvard (40,000 sources, 6,000 reactors), five nodes on twelve cores, six changes in twelve seconds, each of which adds or removes
one reactor and cuts the whole graph anew. `bench` verified every run.

| | hold | gap between two frames | latency, p99 and most |
|---|---|---|---|
| storm, no change | | | 6 and 25 ms |
| storm, 300,000 updates a second | 28 to 34 ms | 72 to 85 ms | 73 and 110 ms |
| calm, links of 1 to 50 ms | 160 to 171 ms | 297 to 324 ms | 438 and 472 ms |

## Wrong guesses

- A counter seemed enough to name a program. A change can be lost with its leader, and the next leader then gives the same
  number to another program, so half of the epoch is random. Clients get a hash of the graph, which a new cut leaves alone.
- A node seemed able to refuse an unknown source by itself. The batch may have been saved before the source was removed, and the
  simulator found a paused node refusing a source that a confirmed change had added. Now the node sends the batch's digest with
  the epoch that it judged by, and the cluster decides.
- The Rust client first kept the names behind old numbers for each `Client`. The first benchmark with a change failed, because it
  resolves through one client and writes through others.
- The first test of a growing cluster put all newcomers into one zone. The founder rightly kept a runner of every cell.
