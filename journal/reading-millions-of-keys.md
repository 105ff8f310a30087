# Reading millions of keys

## The problem
A keyed signal lies in many cells, and a read must be of one wave. The hub's way is to take each cell's values at whatever wave it has reached, and to bring
them all to the latest with the frames since. That needs the whole in memory before the first byte goes out. It does not work for a series at all: no frame says how a wave
changed a meter's month.

## One wave from many cells
| option | why, or why not |
|---|---|
| The hub's snapshot, packed, and made JSON piece by piece | Built, and kept for subscriptions, past waves and small spaces, where readers share it. For 4 million ints the first byte came after 1.6 s, and the node grew by 372 MiB. |
| Replay from the last checkpoint on the node that was asked | Loads all state onto one node. Kept for plain running totals, whose readings may lie in cells that the total never reads. |
| A mark in the log, as for a checkpoint | Never misses, but each read would pass the leader and be saved. Not built. |
| **Name a wave to the cells, and try again if one has passed it** | Chosen, as the *scan*. The first try names the fresh wave, which an idle cluster has not left. Each further one aims twice as far ahead. A runner ends its job at that wave. |

## What a cell sets aside
Values are clones of `KeyMap`s, which share their pages. A series needs much more: the readings, their tracks, mappings, prices and the dated wiring.
Cloning all that would have needed a frozen form of each. But the saved state already is one, and shares its chunks. So a cell saves the parts that the query needs, and a
background job restores them one at a time as an engine of its own. The code that pulls amounts cannot tell it from the live one. One key with up to 100,000 updates skips this, and is answered in the cell's job.

Both twins set their share aside, and a page is named by a part and a key, so either can go on. The share stays with the node and not with the runner, which an edit replaces.

## Measured
Three nodes on 4 cores of a machine with a load of about 70, built with `opt-level = 1` and debug assertions. So these are noisy, and no release was timed.
Beside each, a client read a plain signal, one key and one key's series in turn.

| | runs | first byte | whole | CPU of all nodes | growth of the node | slowest read beside it |
|---|---|---|---|---|---|---|
| nothing, 4 million keys | 1 | | | | | 16 ms |
| a scan of 4 million ints, 115 MiB | 3 | 10 ms | 0.7 s | 0.9 to 1.0 s | 0 to 8 MiB | 10 ms |
| the same as a subscription's snapshot | 1 | 1.6 s | 2.6 s | 3.3 s | 372 MiB | 11 ms |
| a scan of a `close` of 1 million keys, 96 MiB | 3 | 10 to 20 ms | 0.3 to 0.4 s | 0.5 to 0.6 s | 22 to 47 MiB | 18 ms |
| the series of its statements, 98 MiB | 3 | 30 to 40 ms | 1.0 to 1.1 s | 1.9 to 2.0 s | 1 to 7 MiB | 39 ms |
| its snapshot for a subscription | 1 | 0.7 s | 1.1 s | 1.3 s | 457 MiB | 13 ms |

Four million statements were not run. Each key had one statement, and a key with more takes longer to unpack.

## Wrong guesses
- **That a group's own sums would show when a step cuts them.** The first version asked the group, and went to its meters only if a step cut a lump. But a group keeps each sum as a point,
  which would have landed whole in some step. Now the calendars of its readers decide before anything is asked, and a `sum` of groups shows an error for other steps.
- **That a read changes nothing.** Prices remember what they have worked out until a wave ends. A series between two waves would have left those quotes for the next, which may bring a new price.
  A read now forgets them.
- **That a keyed total could lack undated updates.** Code was written to show an error for those, and its test found them all there: a keyed total makes its sources keep them.
  Only plain totals, and sources that no keyed total reads, need that error.

## Left open
- A subscription's snapshot could be a scan followed by a resume. A slow sink might then be further behind than the runners keep, and need a replay.
- A plain total of groups is replayed with all their meters, which loads them onto one node.
- The simulator makes no scans. They are tested on real processes, with a runner killed and the graph edited under a read.
