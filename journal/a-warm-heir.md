# A warm heir

## The problem

On 150 small machines a destroyed leader cost 935 ms: 377 of silence, 74 for the election, and the rest after it. [An earlier entry](a-change-of-the-leader.md) guessed that cold links were the cause.

The simulator's packets showed more. In the 250 ms after its election, the new leader sent each root 70 kB of roster, view and old blocks, and then 600 kB of backlog, all through windows that began at 14.6 kB.
It also sent nine views to all, each only to say that a few more nodes had answered.

## Each change's gain

All figures are simulated, on one seed: the storm on 150 one-core nodes in five sites, and the longest wait from a write to its output, in ms. Runs differ by about 30 ms by chance.

| The leader | is destroyed | gets SIGTERM |
|---|---|---|
| before, with [live nodes](live-nodes.md) | 788 | |
| **all changes** | **509** | **222** |
| but the usual patience | 716 | |
| but no padding | 555 | 255 |
| but no early connections | 500 | |
| but a view for each answer | no difference | |
| all windows are open at 2 MB from the start | 458 | |

The rows with "but" also had larger fragments for the backlog, which lost (below). With those, all changes gave 485 and 239.

- **The patience** is the largest gain. Once most keepers have missed the leader, no single link can be the cause, so 140 ms are enough in place of 320.
- **Padding** first went to every root alike. On the link of 90 ms it was still under way at the election, heartbeats queued behind it, and that root bid. Each root now gets only what will have passed in time.
- **Early connections** gain nothing here, since the simulator's dial is two round trips and the bid waits for the patience anyway. With TLS a dial is three, and the keepers' word needs two dials in a row. That was not measured.
- **Fewer views** did not shorten the wait. They spare each node eight of them.
- **The heir is the nearest keeper.** Keepers used to keep their order, so each election moved the lead one site further from the writers and from the live nodes.

With the express lane and [bulk's own slow start](bulk-on-slow-links.md), which holds the padding back, the figures are worse. The fault then came at second 3, in three seeds.
A destroyed leader cost 575 to 591 ms, and a hand-over 238 to 280. Which of those three differences is the cause was not measured. Sending the padding in the class of live waves is the first thing to try.

## What it costs

A leader that stands still for about 0.2 s is now deposed, where 0.37 s were needed. In one run of the national load on 150 small machines, the nodes together logged about 100 turns of over 200 ms in ten minutes.
If the leader stalls as often as any other node, that is a needless election every 15 minutes. In a later run, in which the leader had no cells, the keepers missed it only once. A leader that has lately been late gets twice that lateness on top.

The first run with it on 150 small machines had one needless election, 4 s into the load's setup. The leader had been silent for 222 ms, and the alarms waited 0.9 s, so my guess that it would cost no more than a hand-over was wrong.
A destroyed leader cost 1.2 s in that run, beside bulk. So on those hosts the shorter patience may cost more than it gains. `CONFIRMED` at 320 ms gives the old behaviour, and the two should be compared there.

## Options that lost

- **A thread that pulses the keepers.** Not built. In those long turns the node's thread had mostly had under 20 ms on a processor, so it waited for a core, and a pulse would often wait too. [The kernel's pulse](a-pulse.md) does not.
- **Padding all the time.** Linux closes an idle window unless BBR is allowed, so it would have to be sent several times a second.
- **Larger fragments for the backlog,** so that the three nearest sites suffice to save it. It gained 24 ms on a destroyed leader and lost 16 on a hand-over, which is chance.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

Followers give up on a leader whose heartbeat is 320 ms late, counted from when it was sent. Above 32 nodes it gets the allowance for load on top, or up to 500 ms while most nodes' timers are late. There a keeper bids only if the leader's machine has no *pulse*, which is its kernel's acknowledgements (`log/election/pulse.rs`), and other nodes only answer keepers' bids.
So a busy leader stays, until its heartbeat is 700 ms late. A leader resigns only if it cannot save,
or if waves are late although it has little to do and a majority is far better off (`control/leadership/resignation.rs`). A candidate on bad links lets a fitter one go first.
A leader that is drained or gets SIGTERM *hands over*: it asks a keeper to bid, and goes on leading until that one asks for promises.

From 64 nodes up, a failover is shorter in four ways.

## What is left

After the election, 240 ms remain, against 190 with open windows. Most of that is the processors of the new leader and its roots, which pass on 400 kB and start 212 streams of shares again.
