# Small edits, and state that stays where it is

## The problem

Adding one meter to 200,000 meant sending a 62 MB file, cutting the graph anew, and passing every state through the leader into one block.
Past 48 MiB of state the graph could never change again. [The first design](changing-the-graph.md) says why it was built so. Its rule stays:
one block decides between the old program and the new, and a runner always starts from a checkpoint.

## Options

| option | outcome |
|---|---|
| Edits, with the leader still carrying all state | Built first ("Change the graph by edits, and keep its cut"). At 200,000 meters and 38 MB it took 1.2 to 3.3 s and held waves for 141 to 354 ms. The limit stayed |
| The checkpoint of the change *leads to* the old states, and runners renumber as they start | Chosen ("Leave states where they are in a change of the graph") |
| Runners carry during the hold, and store states of the new program | Not built. No stored form would change, but the hold has two saves in a row, and the second rewrites every root |
| The edit as a log command, which running cells apply in place | Not built. It alone needs no hold and no restart. But a new leader, a replay and a quarantine would all have to span two programs, and a migration could fail after later waves were acknowledged |
| Signals keep their numbers for good | Not built. Sources come first and readers follow their inputs, which the engine's marks and every table rest on |

Without stable numbers the new graph must be assembled whole. That is done on numbers, not names, and while waves go on. The packed program is only
359 KB at 200,000 meters, so it still goes to the nodes whole: each would need more time to work it out than to receive it.

**Who starts a new signal?** Its first value depends on inputs in other cells, and starting it may fail or hang, which must refuse the change. So one node does it,
once, before the block: the leader. A signal's root lies in a pack with thousands of others, so the leader cannot pick one price out of the blob store cheaply.
The runners therefore write *transfers* of just the signals that are asked for. A source that is only read gives its value, not its keys.
Small transfers are messages, and large ones are blobs that the leader does not read.

The trial on the latest checkpoint is gone, since it needed states at the leader. A hold whose job is slow is given up, and the next allows for the time that the job took.

## Cutting by state

A new cut would move nearly everything, so a heavy cell is *split*. Every part continues the same stored state on the same nodes, and nothing is transferred.
Placement moves the parts later, as it moves any cell.

- The first splitter walked a cell depth first from its top reactors. It refused Halvard: `region/load` and `region/energy` reach the same sources by different
  ways, so each source had copies in two parts. The ordinary cutter, given bytes in place of costs, keeps such readers together.
- There was no bound on the parts. With the simulator's tiny `cell_state_bytes`, 15 cells became 118 on 7 nodes, and 8 of 100,000 seeds had late outputs.
  Now a split aims at four parts a node at most.

## Measured

Five processes on 32 shared cores with a load average of 55 to 100, so every figure is pessimistic and varies about twofold between runs. One source and one bill
for each meter, a sum for each 200, and 60,000 updates a second. The release has no edits, so it gets a whole file.

| | in force after | waves held | longest wait | the same without a change |
|---|---|---|---|---|
| 20,000 meters, the release, 2 runs | 0.2 to 0.7 s | 10 to 17 ms | 28 to 70 ms | 5 to 22 ms |
| 20,000 meters, 4 edits | 0.4 to 0.5 s | 63 to 104 ms | 178 to 252 ms | 38 ms |
| 200,000 meters, the release, 2 runs | 5.2 to 5.5 s | 189 to 206 ms | 539 to 792 ms | 35 to 58 ms |
| 200,000 meters, 4 edits | 0.9 to 2.0 s | 110 to 154 ms | 564 to 685 ms | 293 ms |
| 200,000 meters, a whole file | 7.3 s | 262 ms | 1,047 ms | 634 ms |
| 714 MB of keys in 2,000 sources, a whole file | 5.5 s | 62 ms | not seen | |

The release had 1 and 8.5 MB of state in these runs, and this version 12 and 63 MB. With the keys, the change waited 5 s for a checkpoint that was under way.

**The targets of 50 ms, and of 1 s at 200,000 meters, are missed.** The hold is one checkpoint of what changed: 3 to 8 MB where it was looked at, because
each update changes a bill's root. Two checkpoints just before the hold are meant to shrink that. They gain little at 20,000 meters, where every meter changes
three times a second, and their gain was not measured by itself. After the hold every runner builds its engine again, which took about 120 ms of processor time
for a cell of 20,000 bills, and its next checkpoint writes all roots under their new numbers. The next steps are to key roots by something that an edit leaves alone,
and to renumber the engine of an untouched cell in place.

## What the profile showed

- 37% of all processor time on the leader went into the check that no alarm is on before its first reading. One new meter started all 200,000 bills, on the node
  that took the request and again on the leader. An edit now checks only alarms that rest on its own sources and on up to 4,096 reactors.
- Half of building an engine was hashing the same price formula for every bill.
- The node's own thread freed the dropped cells, for about 160 ms. That is half of what followers wait for a heartbeat. A job does it now.

## Wrong guesses

- Sending less seemed to be the whole of it. Once the file was gone, most of the time was in the three things above.
- An edit that removes what is not there seemed harmless, and a retry needs that. But a misspelt name in a move then leaves a transformer on two feeders.
  So an edit is either wholly in force already, or must find all that it removes.
- Progress of a transfer extended the hold, also while a cell was behind. One seed held waves for 2.1 s.

## Runners that go on

After the hold, each runner used to decode its whole state and build its engine again. One retune among 800,000 signals stopped outputs for 2.2 s on a busy machine.

| Option | Why not, or why |
|---|---|
| Patch the running engine | Its tables are dense and shared between reactors, and an added source renumbers all later signals. It would be a second way to every state, which twins must agree with. |
| Leave untouched cells alone | An added source touches the numbers of all, and the touched cell still waits. |
| **Lay out the next engine ahead, and move the state over** | One way to build an engine. A node that misses a step falls back to the checkpoint. |

Reactors' own states are read again from their saved bytes, since they cache answers that rest on the graph. Sources' readings and facts are moved.

The longest wait of a write, for one added source among 800,000 signals on a machine with no other work, one run each:

| | ms |
|---|---|
| before, with saves off the wave's path | 519 |
| engines laid out ahead, state moved, checkpoints repeated before the hold, only repriced bills woken | 418 |
| and the client no longer decodes the old graph | 250 |
| the same for a retune | 219 |

**The wrong guess was that the rest was in the nodes.** The Rust client decoded the whole old graph at its first write after an edit, to name its sources.
It now keeps the names compressed, and unpacks those that it needs.

**The target of 100 ms is missed.** The hold is 40 to 50 ms, and taking over costs about 1 µs for each signal of a cell. An edit is in force only after about 4 s,
since the leader still makes the whole next program.

An edit that is refused as too early is judged again from what the states told at the first try. In one simulated run, 134 refusals took 2 holds instead of one each.
