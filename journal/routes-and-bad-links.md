# Routes, stuck connections and bad links

## The problem
Many of the late seeds in the sweeps had a lossy, slow or partly cut network. On 24 real nodes, a partition that left one link between its sides
broke the 2 s in 3 cuts of 10. Seeds shift with every change, so each kind got a scenario, and we counted failures over many seeds.

| scenario in `scenarios/regressions` | seeds | late before | late now |
|---|---|---|---|
| `one-node-between-two-sides` | 300 | 11, and 40 more over 1.5 s | none, and none over 1.5 s |
| `one-link-between-two-sides` | 150 | 1 | none, and none over 1.5 s |
| `stale-detour-after-a-pause` | 100 | 17 | none |
| `lossy-successors` | 600, and now 1,000 | 23 | 4 |
| `leader-crawls-and-goes-deaf` | 300 | 2 | 1 |

On the real nodes, 40 cuts then held, one after another, with 1.64 s at worst. These changes left the storm on 150 simulated small machines at a p99 of 86 ms.

## Finding a route
A stalled node used to ping its peer through four random others. With one useful node among 22, a round succeeded one time in five. Two hops worked only if the
third node happened to have a detour itself, and a packet's budget of two detours ran out before it crossed the cut. A slow leader got every one of those pings.

| option | outcome |
|---|---|
| ping through all members | not built: pings grow with askers × thirds × silent peers, and all land on a peer that is merely slow |
| every node floods what it hears (link state) | not built: N² packets whenever any node dies |
| allow one hop only, and call the rest down | not built: two majorities share a node, but a leader or a runner need not reach a majority |
| **ask third nodes, which probe for themselves and offer their route** | one packet to each third node for all peers sought. A peer gets one probe from each node. Routes of any length grow from those that work |

Packets now carry their whole route, so a forwarder keeps no state and there are no detours on detours. A node also takes the detour on which its peer has just reached it,
which spares the answer a stall of its own.

Nodes behind a detour count as slow, as they did, and work moves to the leader's side. That was never the missing piece: their sinks still have to reach the runners.

**The real nodes then were still late in 6 of 20 cuts,** which the simulator hardly showed. The checker cuts again a second after healing. Detours stayed for 5 s, led through the old bridge, and
broke with the next cut, even between nodes on one side. They also made leaders resign for their links after the cut had ended. The straight way is now tried at every time-out.
Only a link that fails again within 5 s of its return waits those 5 s out.

## TCP's back-off
After 163 ms of heavy loss, a connection could wait 2 s before it sent again. A shorter `TCP_USER_TIMEOUT` would also end connections to a peer that only reads slowly, and so
would dialling on every stall; both give a full link a second copy. So the core only says that it doubts a connection. The driver asks `TCP_INFO` whether the retransmission timer has run out,
and if so dials a second connection, which takes over once the peer has said hello. With a bare majority and 70% loss for 0.6 s, 8 of 300 seeds waited over 750 ms before, and none now.

The simulator is harsher than TCP here, since it draws all of a packet's losses when it is sent. It is kinder after a partition, where packets pass at once.

## Telling whose links are bad
With 40% loss a leader is simply replaced. With 20% it lingers, and that is worse. We tried these on `lossy-successors`, 600 seeds each:

| step | late |
|---|---|
| new routes alone | 18 |
| a link is also poor by its mean delay, and a node is flaky if over half of its links are | 23 of 300: sound nodes beside four lossy ones looked flaky too |
| the same, over 70%, and a leader counts nodes that are down but in reach as heirs | 8 |
| over 85% | 24: lossy nodes did not know |
| and a flaky candidate lets a fitter voter go first | 2 |
| and the new leader learns the others' symptoms from its probe | 1 |

Later runs of the same rules gave 3 to 7, so differences of a few seeds are noise. The logs had shown the main cause: the successor was lossy too, since such a node gives up on its leader first.
Comparing the shares of poor links, in place of two flags, took a bare majority beside a deaf and a lossy node from 52 to 16 seeds in 1,000 over 750 ms.

Once more than half of the nodes had symptoms, none used to count as slow. Now those that are worse off than the median node do (`most-nodes-have-symptoms`: 9 of 250 seeds over 1.25 s before, and none after).

A node 300 times slower can still run its timers within 25 ms. Halving that limit gained nothing. A twin that does the same waves 25 times faster is better proof, and a leader that is outrun so resigns.

## What gained nothing
- Preferring offers whose legs are not poor, or making poor ones wait a round.
- Holding back a candidate that needs detours for its majority. It did as well as not blaming a leader for its detours, which is simpler.
- Resigning after 100 ms of symptoms in place of 300: a better mean and no better tail.
- Keeping a node up while a detour to it has just been found: 6 of 24 seeds of 11720920's scenario late in place of 8.
- Not counting the stall that leads to a first detour: 8 of 500 late in place of 3.

## What is left
A lossy candidate with few links in use may not know that it is lossy. It wins, notices, and resigns, and with `runners = 1` on long links three leaders in a row take just over 2 s.
