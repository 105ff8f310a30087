# A graph on every node

## The problem
Halvard times 100 has 4.6 million signals and 22 million edges. One of 1,000 nodes runs about 1,200 reactors of it. But any node takes
writes by name, serves any pattern and may have to lead, each at a moment's notice. So every node decoded the whole graph (88 MB) and
derived the cut's tables for every signal (116 MB by count), which took it 1.5 s.

## Options
| option | why, or why not |
|---|---|
| plain arrays | 350 MB by count, before the cut's tables |
| names as a prefix and a suffix from dictionaries | `name()` could no longer lend a `&str`, and scrambled names gain nothing |
| pack names and inputs, and unpack a page of 32 on demand | the first design, and still the inner layer. The hash table, the readers and the cut's tables stayed whole |
| make only the sources' routes a page at a time | tried: the median node went from 335 to 276 MB. Too little by itself |
| hand a runner its cell, and fetch the rest from peers when a client comes | not built: a client that fails over would wait for the network, just when peers are failing |
| tables that are used in place, in a mapped file | not built: private memory falls, but each node still gets or makes about 200 MB, and a page fault may wait for the disk |
| **keep everything compressed on every node, and open a section when it is touched** | chosen |

What decided it was one line of the log: the program that the leader hands out has **1.7 MB**. The graph is not large; its tables are.
So no node needs a directory service or a fetch. It only has to stop working out what it does not use.

## The design
The maker of a program works out all tables once, and *folds* them (`graph/src/folded.rs`): zstd, in parts that open by themselves.

| table | one part | opened by |
|---|---|---|
| names, setups and inputs | 16,384 signals | a cell's runner, or a frame that names a signal |
| the directory of names | an alphabetical range of about 65,536 | a write or a read by name |
| routes and name hashes | 16,384 sources | a write |
| homes | 16,384 signals | a sink |
| a cell's signals and their readers; a route's sources | one cell; one route | its runners |
| each signal's readers | all, and never stored | the cut, and the dashboard |

A hash table of names cannot be compressed, and every batch would touch all of it. An alphabetical range is stored as runs of ids,
which for Halvard are few and long. Its hash table is made on first use. A pattern scans the sections without keeping them.

Nodes no longer check each signal. They verify a checksum, compare the kinds' code, and build the setups. A backup that is opened with
other code takes the full check, as does a graph from a client. Programs of the earlier form still open, whole, until the graph next changes.

## Figures
Halvard times 100 on one 32-core machine, which other work kept at a load of 30 to 45. Each of 40 nodes runs a twentieth of the graph,
and that is most of what is left. Medians, with the largest node in brackets.

| | before (cb8771b), 40 nodes | 40 nodes | 200 nodes |
|---|---|---|---|
| resident when idle, MB | 394 (570), 384 (568) | 146 (229), 142 (228), 171 (236) | 52 (82) |
| of that private | 380, 370 | 131, 127, 157 | 38 |
| a node's processor time until ready | 2.0, 2.1 s | 0.33, 0.43, 0.42 s | 0.19 s |
| from `up` until ready | 24, 22 s | 18, 23, 24 s | 31 s |
| a node's first write by name, 50 neighbouring sources | 9 (112) ms | 10 (81) ms | 41 (260) ms |
| its first write to 50 sources from anywhere | 6 (11) ms | 133 (231) ms, and 80 MB | 319 (673) ms |
| its first read of Halvard's three patterns | 248 ms | 223 ms | 423 ms |
| p99 in the first second of 600,000 updates/s over gRPC, to all nodes | 236 ms | 203 ms | |
| resident after 10 s of that | 384 (584) | 170 (346) | |

With the leader killed under that load, the longest wait was 379 ms, and every frame was right. The time until ready is the founder's:
10 to 14 s of one core, of which 8 s read the JSON. It peaks at 1.7 GB, and then holds no more than the others.

`cargo bench -p wavefront-workload --bench load -- graph.json` shows one of 1,000 nodes: opening the graph takes 1.3 ms and 2 MB, where
decoding took 620 ms and 88 MB, and an engine for its reactors takes 20 ms and 11 MB.

## Wrong guesses
- *Finding a name's range is nothing beside the cache misses.* Three comparisons of strings doubled a write by name at ten times Halvard, from
  about 140 ns an update to 300, probably because the misses no longer overlapped. With the first eight bytes as a number it is level again.
- *The extra step to a section is free.* It was 1.3 ns of 16 for an update by id. Skipping the type check where all sources are ints paid for it.
- *Checking 22 million edges is the cost of decoding.* It was 4%. Most was the hash table of names, until a counting sort built it.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

A *program* is a graph with its cut. Whoever makes one works out its tables and *folds* them, which means compressing them in sections of 16,384 signals.
Every node has all sections, so it can resolve any name, run any cell or lead without fetching anything. It opens a section when one of its cells,
writers or sinks first needs it, and keeps it open until the program changes. Only the distinct params and the links between cells are
always open. A graph also holds the rules of the time zones in its params. See `program/layout.rs`, and `folded.rs` in the `graph` crate.

## What is not reached
- Every node still holds the whole graph **compressed**, and in full its distinct params, the links between cells, and each route's cells.
  For Halvard that is under half a byte a signal. A graph with other params for every reactor gains less.
- What is opened stays open until the program changes. A node that takes names from all over the graph comes to hold most tables again.
  So does a leader that changes the graph or cuts it anew, and a node that computes history again.
- Scrambled graphs gain nothing: random names in random order neither compress nor keep a cell's signals together. At 100 times Halvard on 20 nodes the
  program grew from 92 to 124 MB, and a node held about 0.9 GB before and after. A node's first writes took 0.3 to 1 s, and once 2.9 s, against 5 ms.
  That cluster was ready after 143 s (178 before), far past 60. Numbering signals by cell would help, but ids would then change with every cut.
- TOML is parsed whole, so a graph of this size needs JSON.

## An idle leader
With Halvard on 150 nodes the founder held 35 to 38 MB, against a target of 30. Six of them were pages that had held the graph file and were used again
for a few small objects. Giving them back before the node starts made it 31, 30 and 31. Of the rest, 15 MB are code that the nodes share, and 8 the erasure code's table.
Fat LTO with one codegen unit gave 29.7 in one run, but a build of six minutes in place of one. The library's engine without that table multiplies
number by number, so I did not try it. Cutting the graph on a thread of its own, and giving memory back every second, gained nothing.
