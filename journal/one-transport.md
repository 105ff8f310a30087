# One transport, one verdict on health, one rule for overload

## The problem
0.1.0 handed packets to TCP and left the rest to each sender. So there were 15 loops that sent again after a guessed time, a detour that only pulls
could take, a loss detector for losses that TCP hides, and heartbeats that queued behind checkpoints. A node whose one link to the leader was cut
served nothing. Each failing seed had added a constant.

## The transport
A session for each peer, with three channels in strict priority (`net/`).

| question | chosen | tried or rejected |
|---|---|---|
| when to send again | only when the receiver shows a gap, or the path has changed | by time: a slow link then gets a second copy, which is how links jammed in [full-links](full-links.md) |
| when to take a detour | when a ping through a third node is answered and the straight way still is not, a tick later | on the first answer: a peer that is merely slow answers on all paths at once |
| how much bulk | what arrived in two round trips and 25 ms | a fixed rate, as before: wrong by 100 times between loopback and a small machine |
| acknowledgements | ride with the next segment, or go alone after 40 ms | alone at every tick: on real machines each costs as much as a wave's packet |

[Routes and bad links](routes-and-bad-links.md) has how detours are found now.

**A connection for each class, or one?** One has segments of at most 256 KB, queued by class in the driver, and `TCP_NOTSENT_LOWAT` at 128 KB. The other is the commit
"Give each class of packets a connection of its own". Two more forms were a line or two away: bulk alone on a second connection, and one connection with 16 KB for both the limit and bulk's segments.

Five real nodes, each in a network namespace behind `tc tbf`, took a twentieth of Halvard's graph under live load while one was wiped and refilled. A temporary stamp on each packet gave its time from the
sender's queue to the refilled node. Each figure is the middle run's, or the mean of two, over 5 s. The machine was shared and overloaded, so medians are sound, but a p99 varied threefold between runs.

| link | connections | runs | control p50 / p99, ms | live p50 / p99 | write to sink p50 / p99 | processor, ms a second |
|---|---|---|---|---|---|---|
| each sends 50 Mbit/s | one | 3 | 29 / 56 | 26 / 64 | 58 / 143 | 1,176 |
| | three | 3 | 2 / 18 | 3 / 52 | 42 / 194 | 1,212 |
| and loses 1% | one | 2 | 31 / 62 | 31 / 58 | 36 / 276 | 1,577 |
| | three | 2 | 1 / 19 | 1 / 167 | 30 / 475 | 1,966 |
| *later, on a busier machine* | | | | | | |
| each sends 50 Mbit/s | one | 3 | 29 / 106 | 5 / 106 | 94 / 318 | 960 |
| | two | 3 | 3 / 31 | 4 / 27 | 75 / 210 | 924 |
| | one, with 16 KB | 3 | 8 / 32 | 8 / 34 | 32 / 486 | 1,892 |
| each receives 50 Mbit/s | one | 3 | 32 / 112 | 39 / 124 | 126 / 337 | 596 |
| | two | 3 | 1 / 40 | 1 / 65 | 76 / 219 | 726 |
| each sends 1 Gbit/s | one | 3 | 13 / 80 | 14 / 73 | 79 / 238 | 698 |
| | two | 3 | 2 / 26 | 2 / 26 | 80 / 216 | 764 |

Without bulk, one and three connections both had medians of 0.1 to 0.4 ms.

So our guess was wrong in part. Behind bulk, a packet on one connection waits for what the socket holds, about 25 ms at 50 Mbit/s, and a connection of its own spares it that. Processor time could not tell one, two and three apart.
The small buffer had elections in 7 of its 12 runs, against 1 of 12 for one connection and for two; some of that was the machine.

**We kept one, narrowly.** The wait is a twelfth of a leader's time-out, and only while bulk fills a slow link. Three connections gave sinks a worse p99, most with losses, probably since a thin stream waits for TCP's timer where bulk behind it would have shown the gap.
Two look best here, but would double the sockets and handshakes of a large cluster, which five nodes cannot show, and the simulator would need another model of order. On links of 100 Mbit/s or less, two are worth measuring at scale.

**What failed.**
- When a hub was late, all 149 of its peers searched for detours at once, through the leader too, and that made the leader late. A first search in a large cluster now tries one
  third node, and the leader is the last resort.
- Detours on detours. In 45,000 seeds, 13 stalled past 2 s after one of two cut links had healed. A node forwarded along its own stale detour, and never noticed because it had nothing of
  its own to send. Forwarding now counts as use.

## Health
The leader keeps one verdict for each node: up, slow, suspect or down. The loss detector is gone; a link is *flaky* if its session has lately stalled.

Followers first counted the leader's time-out from when a heartbeat arrived. With TCP's losses, a heartbeat that had been held up for a second then kept a dead leader in
office for longer. Counting from when it was sent took `lossy-keepers-in-turn` from 7 failures in 200 seeds to none.

## Overload
A leader no longer resigns because it is busy. That alone did not end the collapse. At 2.4 million updates a second in the simulator, waves grew to over 1 MB, sending one took
the leader 150 ms, heartbeats were late, and followers elected another.

| a wave holds at most | at 2.4 M/s |
|---|---|
| 3 MB | elections; also after the leader's loss at the plain storm's rate, when the backlog came at once |
| a quarter of what may be unsaved | one seed of three still collapsed: that window grows with the round trips, which grow with the queues |
| **what was saved in 25 ms, and at least 256 KB** | no election in six seeds |

On real machines, offered 2.4 million a second for 30 s, it served 1.87 million with no election. The longest from a receipt to the sink was 110 ms. The writers
dropped what they had no room for before any node had to answer 429.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

Two nodes talk through a *session*, which outlasts TCP connections. It has a channel for each of three *classes*: control, live waves and bulk.
A channel delivers in order and once, and a higher class always goes first. Messages are cut into segments, so a heartbeat waits at most for one segment
and for what the socket holds. A segment is about what the link has lately carried in 25 ms, and at least 16 KiB. Bulk traffic needs credit: a node has only as much in flight as arrived in the last two round trips and 25 ms,
or 512 KiB. A node starts at 32 KiB, rises to that as its link proves fast, and falls while bulk queues for over 100 ms (`net/ceiling.rs`). The wait for a node's own link counts against no time-out of a checkpoint. Whoever waits for bulk from a peer counts the time from that peer's last segment.

A segment is sent again only when the receiver shows that it is missing, so a slow link gets no second copy. When nothing is acknowledged,
the path is *stalled*, and the node asks other members for a route. Each probes its own path to the peer, once for all who ask, and offers it if it works.
If the present path is still silent, the session takes the shortest such *detour*, and goes back as soon as the direct path answers a ping.
Above 32 nodes, searches are paid from a budget, which a node earns only while its timers are on time.
If TCP is backing off, a new connection takes its place, and a node has at most 32 such dials unanswered. A stalled session drops what is over 2 s old, since by then the senders have dealt with the silence.

The leader holds one verdict for each node, which placement, coding and the tree all use (`health/detector.rs`).

| Verdict | When | Effect |
|---|---|---|
| up | none of the below | |
| slow | it delays others, and its timers or links are worse than the median node's, or a twin is 25 times faster | its work moves elsewhere, as far as the budget for moves goes. Above 32 nodes, one that keeps falling silent is slow for 10 to 80 s after it returns. Under load, only a node that is far worse off than the median is slow |
| suspect | its answer to a heartbeat is 200 ms late | it gets nothing new, and a cell with only such runners gets another |
| down | it has been silent for 550 ms. Above 32 nodes that is 2 s, if it is no primary, twins carry on for it, and at most an eighth of the members are suspect. For any other it counts from its last packet, up to 1.1 s | its runners are replaced |

Past 200 nodes, all nodes of a small zone count as slow for a minute if far more of them were slow than elsewhere (`control/members/zones.rs`). No quorum then needs them.

The round trip is added to each of these times. While most nodes' timers are late, the silence may be up to 1 s longer. Time in which the leader itself was paused counts against nobody, and neither does time in which a reactor delays
every copy of a cell. All layers share one table of time-outs, which grow a little with each node past 200 (`types/timeout.rs`).

## What this step gained by itself
In the simulator at 40 µs and 30 ns, where 0.1.0 collapses: no election, p50 187 ms, p99 368 ms, and the busiest core at 83%. That includes relays for the leader's packets.
The rest came from [trees](trees.md).
