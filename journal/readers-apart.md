# Serving readers apart

## The problem
Every read and subscription was a *watch* on the protocol's thread, with an inlet for each of its cells, a filter at each runner and a
question for the leader. Halvard's calm load on five nodes, with the release and then with the first hub, one run each. The machine had
32 cores and a load of 30 to 90 from other work, so the latencies show only the direction.

| beside the load | the release | the first hub |
|---|---|---|
| 500 clients read `*` in a loop | 5 elections; 1 read answered and 8,980 refused; 770 MB a node | no election; 252 reads a second, none refused; 180 MB |
| 10,000 subscribers with a signal each | 3 elections; 23,000 of 60,000 updates a second served, at a p99 of 10 s | no election; all served, at a p99 of 37 ms against 20 alone |
| 200 clients read one signal each | 1,486 reads a second | 5,548 |

## Options
| option | outcome |
|---|---|
| Each node mirrors every cell that anyone reads | Not built. One sink of one alarm would pull all changes of its cell, and at high rates a node would get the whole cluster's outputs |
| A mirror of the wanted signals, from which reads are answered | Not built. It saves the snapshots, but a read must still ask the leader, and the mirror has to be right across changes of the graph, replays and keyed values |
| One feed for the whole node | Not built. Every sink would wait for the slowest cell that any sink reads |
| One feed for each cell, and each subscriber waits for its own | Not built. It is exact, but resuming sinks need a union of their own anyway, so it is a second mechanism |
| **Feeds of unions, by set of cells, and no values kept** | Chosen. One mechanism serves reads, snapshots, live sinks and replays, and a lone reader gets just what it got before |

The hub is a state machine in the core, so the simulator runs the same code. 15% of its seeds have a crowd.

## Decisions within that
- **The budget is a rate, not a count of open feeds.** With a count, reads of a hanging cell would take all places and hold up the rest. With a rate,
  batches form by themselves under load and never without it.
- **Feeds are replaced, not changed.** Cancelling a feed and opening a wider one would be simpler, but each newcomer would cost everyone a round trip.
  A successor runs beside the old feeds and takes their readers with its first frame.
- **A late cell splits a feed.** I first meant to state it as a limit that the ninth set of cells and all after it move together. That breaks the promise that a
  hanging reactor stalls only what depends on it, so the watch now reports cells that fall 200 ms behind.
- **A refusal of a shared feed is nobody's yet.** Withheld waves depend on the signals, so each selection tries again by itself.
- **Snapshots are unpacked by their readers.** With 500 readers of `*`, the five hubs used 1.8 s of processor time in 8 s, in stretches that held up live frames. Now they use 0.2 s.
- **Connections move between threads.** Looking at a connection's first bytes does not work under TLS or HTTP/2, nor for a pool that reads and later writes.
- **Sinks no longer rest for 25 µs times their number.** That was half a second at 20,000, however idle they were. A thread now has a budget of writes, and only those that
  use it up rest.
- **Only crowds have a low priority.** A node's first sinks are the end of the path that we measure. With 100,000 subscribers and about four cores in all,
  receipts took 50 and 48 ms at the median with the crowd at the usual priority, and 28 and 32 with it lower (alternate runs; 14 without a crowd). Their p99 hardly changed.

## Sinks that were away
Ten minutes of storm took 66 s in the release, though it ran four stretches side by side. By its constants, a stretch of `feeder/*/bill` makes about 100 MB of frames and a lane
rests at 12 MB, so the lanes mostly ran one after another. Stretches are now cut to fit, and there are lanes for half of the cores. In samples during a
replay, 13 to 16 of 16 were ready to run nearly all the time. 130 s of storm cost them 23.6 s of processor time, so ten minutes should cost about 110 s, or 7 s on 16 idle cores.
With the cells' prefetching pass a second of storm cost 0.13 s in place of 0.18, though in another run: there 20 sinks on five nodes returned after one minute, and
their replays took 52 s of processor time in all. They caught up in 15 to 19 s at a load of 124. A full ten minutes has not been timed.

A replay used to outrun its sink, be dropped at 32 MB, and start again. It now waits for the hub, and the hub for the fastest reader.

## Wrong guesses
- I had bounded each sink's buffer and thought that was all. The hub's own queue of waves had no bound, nor had the places that a shared frame takes in 65,000 queues.
- I took a late sink in the simulator for a fault of the node. The real gRPC server tells a sink every 100 ms that it is working, and the simulator did so only for sinks that replay by choice.
- Low priority means that a replay crawls on a full machine: 18 s for one minute of storm at a load of 70. Live waves had a p99 of 85 ms before and 89 meanwhile.
