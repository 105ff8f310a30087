# Interim states: alarms after a restart

## The problem
After a power cut on 150 machines with 4 million meters, a leader was elected in 2.5 s, and alarms stood for 36. The target is 8.

**The first guess was that the leader refused alarms for the keyed cells' sake.** It mostly does not: admission goes by region. The alarms' own cells were behind.
A checkpoint has one wave for all cells, and the meters' states make it 35 to 100 s old. So the alarms' cells replayed that much of the storm, about 200 MB for each twin, as bulk from the one core of a new leader.

The simulator showed it on 150 small machines, with keyed states of under 2 MB. A checkpoint that was 15 s old had writes refused until 4.3 s after the election.

## Options

| Option | Verdict |
|---|---|
| Younger checkpoints | [Tried before](checkpoints-all-at-once.md#on-real-machines). They cost half of the bulk rate |
| The alarms' replay goes first on the leader's link | Kept as a part. By itself it still sends 200 MB, and more the longer a load lasts |
| A checkpoint with a wave for each cell | Not built. Bookmarks, exports, the audit and the rules for rosters all count on one wave |
| Young states in the log, from which all runners of a small cell start | Not built. No runner would have the frames since the checkpoint, so every reader of history would need a second mark |
| **The same, but only one runner of each cell starts from them** | Chosen |

The last is only a shortcut. The other twin starts from the checkpoint, so sinks and cells that need older frames find them as before. Nothing is deleted or released on an interim state's word.

## How it works
- A block marks the small plain cells, and all their runners save after it. **It is a real save,** also in a replay, since a cell's packs depend on the waves at which it was saved, and twins must keep equal bytes.
- The leader compares the twins' states, and logs them a few at a time. It waits 2 s first, so that a sink which was on time is past their wave.
- A round is due when the blocks' batches since the last are four times its size, and checkpoints are large or 10 s old. For Halvard's storm that is 3.4 MB every 7.5 s.
- Graphs with users' kinds, compared cells or quarantines get none, since juries and verdicts count on runners that start from a checkpoint. Nor do cells with pages or over 128 KB, or clusters below 64 nodes.

Two further ways to wait for keyed cells were found by reading, and have only unit tests.

- The leader refused all writes once 64 MB of its own blocks lay behind any cell, which is half a minute of the storm. Keyed cells and deduplicators now get four times that.
- The storm's backlog may look like a load, and its writers would then be lent to shards that still replay. Small writers now stay with the leader until those are through.

## Numbers
All are simulated, on one seed.

| | Before | After |
|---|---|---|
| `power-cut-beside-busy-meters`, a checkpoint of 30 s: the sink's longest lag | 2,678 ms | 875 ms |
| 150 small machines, a checkpoint of 15 s: from the election until refusals end | 4.3 s | 3.6 s |

The second gains little, since that checkpoint was young and the interim state 10 s old. About 2 of its 3.6 s go on sending all runners their states over new links, whose bulk starts slowly.
What matters is that the rest no longer grows with the checkpoint's age. A longer run did not fit: that one took ten minutes.

The parts were not measured apart. **The price** is up to a quarter more bytes in the leader's blocks while checkpoints are rare, and one more save of each small cell. Bills come back no sooner.

## On real machines
One power cut for each build, on the same 150 machines with 4 million meters. The release's checkpoint was about 55 s old. [The trial](where-the-time-goes.md#a-power-cut) has the method.

| In s | `e07181bb` | 0.6.0, with interim states |
|---|---|---|
| the longest wait of the storm's sink | 16.5 | 15.1 |
| from the cut until its waits were under 1 s | 31 | 17 |
| until a new sink had an alarm's frame, at most | 16 | 12 |
| until bills were back | 32 at most | 39 |

**The gain is small, and the target of 8 s is missed.** The older build's restart took 0.9 s longer and elected a farther leader, which may explain all of the first row. The release had no second stall, but its bills came later.
The builds differ in more than interim states, and one run each cannot tell either difference from chance.
