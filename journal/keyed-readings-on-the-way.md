# Keyed readings on their way to the engine

## The problem
An outside checker of bills, `check.py`, which is not in this repository, showed about 21 µs of processor time for a reading over all nodes, while one engine took about 0.3. The guess was that the rest lay on the way: the gateway,
the log, the shares and the records. The targets are 77 ns in series of 24 and 367 ns for a single reading.

All figures here are from 5 nodes on 4 cores of a machine with a load of 50 to 150, built without link-time optimisation. Equal runs differed by up to 30%, so the shares
say more than the times. The peers ran on the same cores, three times each:

| median (worst), ns a reading | series of 24 | single | a month priced anew |
|---|---|---|---|
| the roofline | 6.6 (6.7) | 65 (66) | 1.0 (1.1) |
| Flink, cached | 145 (150) | 811 (822) | |
| DuckDB | | | 7.2 (7.2) |

## Where the time went
The guess was wrong. This is `bench --national` with 200,000 meters and 2 days over gRPC, sampled with call stacks, in ns a reading, one run each:

| | series of 24, before | after | single, before | after |
|---|---|---|---|---|
| the gateway | 34 | 25 | 101 | 93 |
| cutting blocks and dealing shares | 3 | 2 | 17 | under 17 |
| the nodes' threads | 164 | 125 | 911 | 949 |
| the disks' threads | 67 | 60 | 34 | 162 |
| unpacking, in both runners | 54 | 22 | 405 | 533 |
| the sources' stores and tracks | 782 | 592 | 7,086 | 9,853 |
| the operators | 1,032 | 779 | 12,400 | 15,757 |
| all | 2,278 | 1,736 | 21,173 | 28,203 |

The last three rows had the same code in both runs, and show the noise. The single readings have too few samples outside the engine to show a change.

- Over 80% was in the engines, which run twice. A series cost about as much as two single readings, so the cost is that of a key, and not of a reading.
- Each cell already got only its own parts' updates, and dealing them out cost nothing worth a change.
- Most of the nodes' and the disks' threads went to checkpoints, which wrote 40 bytes for a reading. The log had 3.
- `check.py` sends the days of its history shuffled, so most series first make a rise across a gap. That was its 21 µs.

## The roofline of the way
A series of 24 comes as about 70 bytes of varints, and holds about 40 of information. Reading those varints takes about 3 ns a reading, packing 3, and unpacking 2 in each runner.
The log's bytes pass about ten copies and sockets, at some 0.3 ns each. That makes about 15 ns. A single reading has 12 bytes and one key to hash, which makes about 100.

## Rows of bits
A keyed reading did not fit the batch's words, since its key alone fills one. So it was written as varints, and a series took two allocations each time that it was read:
twice at the gateway and once in each runner. Now gRPC's columns are checked in place and packed as rows of bits (`program/batch/rows.rs`), which a runner unpacks into one buffer.
Alone, in runs of 75, as the best of 300:

| for a reading | bytes | packing, ns | unpacking, ns |
|---|---|---|---|
| series of 96: varints, rows | 2.25, 1.32 | 2.6, 2.8 | 3.2, 1.5 |
| series of 24 | 3.14, 1.69 | 3.3, 3.5 | 4.6, 2.0 |
| single | 20.5, 11.9 | 20, 17 | 22, 10 |

The first version was no quicker than varints: it packed series of 24 in 4.2 ns and unpacked them in 3.8, and single readings in 32. The cluster's table above has that version.
Reading a word of 64 bits where the width allows, and writing from registers, gave 3.6 and 3.1. Reading only the columns that vary, with the running sum in a register, gave the rest.
The larger gain is the log, which is 42 to 46% shorter on disks and links.

## What lost
- **Sorting a wave's writes by part and key in the cell.** Against the operators' time, the stores' fell from 0.76 to 0.68 in series of 24, and from 0.63 to 0.44 for single readings, one run each.
  The sort took about 20 ns a reading, and replays would have had to sort alike. The sum was within the noise.
- **A path of its own for HTTP.** Its gateway takes 93 to 102 ns a reading in series of 24, and 600 to 670 for a single one, with or without rows. Nearly all is JSON, and each number is
  scanned twice. One scan would save about an eighth. Use gRPC for bulk.

## Sizes that were tried
| run | outcome |
|---|---|
| `check.py --faults`, 2,000 meters for 40 days on 30 nodes | right |
| the same with 100,000 meters on 5 nodes | not finished, twice. The first found that a killed node can hold its ports for 4.5 s, longer than its successor waited. The second was stopped in the history after 5 minutes and 10 GB of disk, of the 40 that five nodes may keep |
| `bench --national`, a million meters for 2 days | stopped in the history, for want of memory on a machine with a load of over 300. The mappings alone took 33 µs each, and 6.9 KB a meter over all nodes, against a target of 2 KB |
| the wide size | not run then. At 13 KB a meter it would have needed over 50 GB. [It ran later](the-wide-size.md), in 26 |

## Left open
- A subscriber with `keys` has each cell's whole delta scanned on the node's thread. That was 1% of all for one subscriber, and grows with their number.
- With ingest shards, the deduplicator copies each batch once more. That was not profiled.
