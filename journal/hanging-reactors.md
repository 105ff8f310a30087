# What a hanging reactor may hold up

## The problem
A reactor that hangs held its whole cell, and every cell downstream, for a second. Where a client might have seen its wave, it held them for eleven.
The simulator owed nothing at all during those eleven. In the one second it did owe the other signals, and about 2 seeds in 100,000 failed because a
hang and a change of leader added up (7019051, 11195666, 11116796).

## Options
| option | why not, or what it gave |
|---|---|
| Quarantine at once where the log does not show that the wave was ever finished | A restart could then turn a slow reactor's right value into a withheld wave. That trades an answer for time. Not built |
| A second runner without the suspect, whose frames serve only independent signals | It needs a second stream through all cells downstream, a restore of their states, and a guess after 300 ms that a month's bill would trigger too. Not built |
| Lower the time-out to 500 ms | It breaks programs that follow the docs |
| **Cut by the kinds that a signal rests on** | Chosen. No new state at run time, and signals of standard kinds no longer wait for a twin either |

The price is a hop wherever a path gains a kind, and at least one cell for each set of kinds. Graphs of standard kinds are cut as before.
Reactors of the same kind still hold each other up: a cell for each would not scale. A source that only users' kinds read stays in their cell,
since a cell of its own would double its traffic and its keys.

## What the stricter check found
With a hang placed within 1.4 s of a fault in otherwise drawn scenarios, and only the sinks that wait for the reactor excused:

| step | failed |
|---|---|
| the cut alone, with lag behind a held cell blamed on no node and refusing no write | 3 of 1,000, all sinks of a source that only the hanging reactor read |
| those excused | 3 of 4,000 |
| a move cannot complete at the held wave, and an edit splits a mixed cell | 0 of 2,000 new ones |

- With `runners = 1`, rebalancing moved the held cell every second. Each new runner reached the same wave, counted as caught up and replaced the old,
  so no time-out ever ran out. The old excuse had hidden a cluster that never recovered.
- A leader with flaky links resigned because a hung runner lagged. Its successor marked both twins as slow and dropped them, and with them the proof that
  nobody had seen the wave (11195666).

## Wrong guess
We first took the cut for no help, because a cell for each user's reactor is impossible. A cell for each set of kinds is cheap.
