# Saves, and the fixed cost of a wave

## The problem

A cell encoded, packed and hashed its state inside the marked wave, on both twins at once. That was the tail of every load that was profiled.
Each of a wave's 24 jobs also woke a worker, and then the node's thread again.

## What was built

1. **Sealing.** The marked wave only encodes. A background job packs and hashes, and further jobs join and code the blobs.
2. **Encoding ahead.** After a notice, cells encode changed signals in slices, as a live migration copies pages. Each signal's last encoding counts, so twins save the same bytes.
   Copying before each write was not built: it needs a hook wherever the engine changes anything.
3. **Spacing.** Waves and replay time make a checkpoint due only in proportion to what the last one wrote.
4. **Prices' records as chunks.** The storm's 1,000 tariffs each kept 25 KB in their roots, which every checkpoint wrote again.
5. **Brief jobs on the node's thread.** No estimate can promise that a wave is brief, so another thread takes over the node after 3 to 6 ms.
6. **Held writes.** Packets wait up to 300 µs for those that further brief jobs add.

## Measured

Five nodes on an idle machine of 32 cores, with a disk and thin LTO. The programs ran in turn, three times, and all outputs were checked. The runs are short:
8 s of the storm, 20 s of the dated storm and 6 s of the bills. The new program also has all other changes since 0.3.0, but for the last ones to priorities.

| | p50, ms | p99, ms | the nodes' cores | checkpoints, MB |
|---|---|---|---|---|
| the storm, 0.3.0 | 2.4, 2.9, 2.7 | 15.9, 17.8, 12.7 | 4.8, 5.6, 5.4 | 24, 23, 25 |
| with 1, 3 and 4 | 3.1, 2.8, 2.8 | 9.9, 8.5, 9.2 | 7.0, 6.3, 6.5 | 25, 17, 21 |
| and 2 | 3.3, 2.9, 2.9 | 10.3, 7.2, 8.9 | 7.4, 6.8, 6.8 | 29, 21, 23 |
| and 5 | 3.2, 2.4, 3.0 | 10.7, 6.7, 8.4 | 4.9, 4.3, 4.6 | 15, 11, 16 |
| **and 6** | 3.0, 3.1, 3.3 | 7.8, 9.1, 8.8 | 4.3, 4.4, 4.4 | 11, 16, 16 |
| and a cut that aims for 4 cells, not kept | 3.8, 3.0, 3.2 | 14.5, 10.3, 11.8 | 5.4, 4.4, 4.8 | 47, 33, 40 |
| 200,000 bills, 0.3.0 | 2.3, 2.4, 2.2 | 64, 71, 85 | 2.8, 2.9, 2.8 | 26, 26, 57 |
| all but 2 | 2.8, 2.3, 2.5 | 20.4, 20.9, 19.7 | 3.5, 3.1, 3.2 | 42, 40, 42 |
| **all** | 2.6, 2.4, 2.3 | 11.6, 10.9, 9.3 | 3.3, 3.2, 3.2 | 43, 43, 39 |
| the dated storm, 0.3.0 | 3.0, 4.5, 3.4 | 101, 144, 117 | 8.4, 9.8, 9.1 | 1,241, 1,512, 1,389 |
| **all** | 21, 21, 18 | 59, 69, 54 | 13.4, 13.6, 13.1 | 882, 928, 938 |

Changes 1 and 3 were not measured alone. In the simulator, 4 alone took `scenarios/work/storm.toml` from 9.9 to 6.2 bytes saved for an update.
The simulated 150 small machines have a p99 of 126 ms before and after.

## Wrong guesses

- **That undated updates, kept for late prices, made the storm's folders grow.** The largest states were all tariffs' records.
- **That fewer cells would be cheaper.** Together with 5 they gain nothing, and their longer waves bring more checkpoints.
- **That encoding ahead helps the storm.** Its hot signals change in every wave. It costs about 0.4 cores there, and halves the bills' tail.
- **That any job which is seen twice needs relief.** On a crowded machine most such jobs only wait for a processor, and threads were replaced all the time.

What held writes gain is within the noise.

## Runs of a minute

[A later entry](slower-than-the-release.md) has the comparison with 0.3.0. Overload and the wide national load were not part of it.

Short runs flatter 0.3.0 in the dated storm: its median is 3 ms over 20 s, and 30 to 66 ms over 60 s. This version's is 8 to 10 ms.
In a profile, 53% went into taking readings. One without a span now skips the search for overlaps, and is looked up without a scan.
The pair of runs for that change alone was spoilt by a busy host, and it saved few cores, if any.

At 20 million updates a second nearly all of the wait comes before the receipt. One guess was the 8 ms for which large batches may queue beside live ones.
With 50 ms the median was 22, 29 and 25 ms, against 40, 24 and 24, so that was not kept.

## Left

- The median at 20 million updates a second, and the CPU of Halvard times 10, are worse than on 0.3.0. The causes are not known.
- The storm misses its target of 4 ms on half the cores. Its acknowledgements alone have a p99 of 5 to 8 ms here. No function has over 7% of its profile.
- The dated storm takes half as many cores again as on 0.3.0, and fills the disks at 100 MB/s.
- Keyed parts, cells with users' kinds and the shards' tables are still encoded in the marked wave.
- A graph with any author's code, and a cell with pages on disk, run no job on the node's thread.
