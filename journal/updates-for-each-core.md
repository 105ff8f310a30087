# Updates for each core

The aim is 4 million updates a second for each core of five nodes, at 20 million: 250 ns an update. It is not met.

## Where the time goes
Halvard's storm at 20 million offered, on a machine with a load of 100 from other work. The nodes got under three cores, so they served 7 million a second in 29 waves, and other
programs emptied their caches. 160 million updates cost 57 s of processor time, which is 2.8 million for each core. A second run of 100 million gave 2.7.

| stage | ns an update | floor | what the floor assumes |
|---|---|---|---|
| cells, both twins | 164 | 20 | each twin reads a word and changes one cache line, in its second-level cache |
| gateway | 96 | 25 | 12 for the varints, as measured, and a pass each for the route, the digest and the words |
| the nodes' own threads | 57 | 10 | about 15 bytes on the wire at 0.5 ns, and a checksum |
| threads that write bulk | 19 | in that | |
| disk | 18 | 5 | 11 bytes copied into the page cache |
| all | 354 | 60 | |

Only the first column is measured. Over half of the cells' time is taking in shares, and half of that is the pass that only fetches the sources, so it waits for memory.

On a quiet machine the release gave 1.5 million for each core, with many more waves. So about half of that cost seems to be paid for each wave and not for each update: at this
rate nearly every reactor runs in every wave. Longer waves would buy the figure with latency. I could not check that, since the busy machine made long waves whatever was set.

## What failed
The gateway is the worst stage outside the engine, and protobuf's varints were a quarter of it. A decoder without a branch for each byte took 12.5 ns an update against 13.9, at best of 300
passes: each varint's place depends on the one before, so the branches were not the cost. It is in "Write a replay's updates as a cell does, and decode a batch's columns without branches".

## What is left to try
- The gateway turns columns into 48-byte updates, sorts references to them and makes columns again. Packing from columns to columns should save about half of its time.
- A source and its keys lie in several cache lines. One line for a small source would speed up the largest stage.
