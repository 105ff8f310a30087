# Layers in the core

## The problem
The core was one cycle. Every part took a `Context`; the context named `Message`, `Job` and `Output`; and those named nearly
every part. Sorted into today's layers, the code before this work had 60 upward imports (pairs of a file and a module, without
tests) in 38 files. It now has none, tests included, and `crates/core/tests/layers.rs` has no list of exceptions.

## Messages and jobs
| option | why, or why not |
|---|---|
| Each layer owns its messages, and `Context<M>` is generic | A type parameter and bounds in nearly every signature. The leader's messages carry the types of five layers, so they would have to be split, which changes the wire and so every trace hash. The hashes were the only proof that nothing else changed. |
| The context takes encoded envelopes | Messages to the node itself would be encoded, and large payloads could no longer be attached without a copy. |
| **Messages are plain data in a low layer** | Chosen. etcd's `raftpb` does the same. It costs two layers that the design did not have: `protocol` (data) and `context` (the means to act). |

Only the third was built. The others were turned down by reading, so there are no numbers for them.

The same does not work for jobs, which hold a layer's live state, such as a cell's engine. So a job is a `Task` trait that each
layer implements, and `node/jobs.rs` asks a finished job for each type of outcome. The price: the compiler no longer notices a
task without a branch there. The first such job to finish on a leader panics instead.

Three more cuts were needed. The election named `Leader`, and now takes the function that makes one. The transport made the
node's `Output`, and now hands packets to a closure. The answers to inquiries were types of `history`, and are now `protocol`'s.

## Where it departs from the design
- `Message` is in `protocol`, not in `node`, and there is no enum of jobs.
- The deduplication table is in `protocol`, not in `program`: it is part of a checkpoint, and reads blocks.
- The blob cache is in `context`, because runners, replays and the leader all reach it through there.
- A shard's deduplicator is in `dataflow`, not in `ingest`: it runs as a cell.
- The old `Post` is `MessageBus`. The design says "transport", but `net` has one, which knows no message.

## The test
It reads the sources, and refuses any path that leads to a higher layer or to the crate's root. The root's exports had hidden
much of the cycle: `use crate::Output` looked harmless. Reading text cannot see a method that a higher layer adds to a lower
type, so once, by hand, the crate was compiled with only its lowest layer, then the lowest two, and so on. Each such crate built.

## How it was done
Others were changing the core all the while, so the moves and renames were scripts, run again on the newest code until they
gave a clean build. Before and after each step, 48 to 200 drawn seeds gave the same trace hashes. A hash covers packets' bytes
and events' names but no name of a type, so events kept their old words (`head_stranded`, `parcel_sent_again`).

What went wrong: renaming word by word made two variants `Fetching`, gave `Leader` two methods `tell`, and left "a assignment".
The compiler caught the first two, and only reading caught the third. Two tests in `program` started cells, which the new test
found; those parts are now in `dataflow`.

## Invariants, and the leader
`Node::invariant` checks each layer's conditions, and the simulator calls it at every 32nd step of a node. At every third step
they held in 400 drawn seeds, so they have found no fault yet. `program` and `history` have none.

`Leader` gave seven fields to two types that keep them private, `Heartbeats` and `Tail`. Most of its other parts had types
already, but a dozen files still add methods to `Leader` and reach into several. That split is not finished.
