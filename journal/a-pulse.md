# A pulse tells a busy leader from a lost one

## The problem

[A warm heir](a-warm-heir.md) cut the keepers' patience to 140 ms. On 150 one-core machines the leader was 70 to 99% busy, fell silent for 222 and 311 ms, and was deposed both times. Each cost alarms 0.9 to 2.1 s.
To spare such a leader, twice its recent lateness was added to the patience. So the busier it was, the longer its real loss took to notice.

## Options

| Option | Outcome |
|---|---|
| 320 ms again | Not built. A lost leader costs 200 ms more, and silences of 473 ms have been seen |
| A thread that pulses the keepers, on connections of its own | Not built. It needs a second handshake, with TLS, and a new version. It also waits for the same core as the node's thread |
| A word to all nodes that the leader is only busy | Not built. It is work that lateness causes, and a new message |
| **The kernel's acknowledgements** | Chosen |

A keeper whose heartbeat is late sends an empty packet every 15 ms, and reads from `TCP_INFO` when the last acknowledgement came. No message changes, so it works beside 0.5.0.
The rule has two times. From the first, a node no longer turns bids away, as before. From the second it bids itself: a keeper once a knock has gone unanswered for about 140 ms, and any node once the heartbeat is 700 ms late.

## What it gains

Five real processes with `live_path_from_nodes=1`, one run each. The leader was stopped by a signal:

| For | 0.25 s | 0.4 s | 0.55 s | 1.2 s |
|---|---|---|---|---|
| before | deposed | deposed | deposed | deposed |
| now | stays | stays | stays | deposed, with outputs after 854 ms |

Its kernel answered each knock within 50 ms. In the simulator, a destroyed leader's outputs come after 572 ms, as before.

On 150 machines, with only the storm, a leader that was cut off cost 722 ms in one run: the bid came after 198 ms, the first outputs after 507, and the backlog's after 726. The target is 600.

## What it costs

- A leader whose process is stopped, or stuck, is replaced after 700 ms and not 140. The same goes for a lost one behind a proxy that ends TCP on the keeper's machine.
- If all keepers are lost with the leader, the first bid came after 904 ms in place of 539, in one simulated run.
- A host that stands still for over about 130 ms still deposes its leader. A keeper allows for the longest such silence that it has lately seen end.

## Wrong turns

- At first a keeper added its own stalls to its patience, as the failure detector does. But among 1,000 nodes the heir is busy for 160 ms with telling all others. The kernel's record is right whenever it is read, so a silence now counts from the first knock without an answer.
- A node that had lately stood still ignored the keepers' word, for fear of unread heartbeats. That made the heir wait for the long patience. The pulse guards against that case too.
- At first a late heartbeat let any bid through. When 74 of 150 machines came back from a cut, two of them, which knew of no pulse, deposed a leader that was 150 to 370 ms late, and alarms waited 38 s. Until the leader is stuck, only keepers' bids are now answered. That has not run on those machines.

## The new leader's first turn

In two hand-overs on those machines, 65 and 118 ms passed between the election and the first wave. The new leader dealt the shares of all blocks since the checkpoint, though only a runner that starts anew needs them.
It now deals saved blocks on request, the newest first.

## Why the leader was busy

While 4 million meters were corrected, a third of the leader's samples were in its tick. It judged the history's coverage anew whenever any of 150 members told of a new stock, which took 18%. And it reviewed all cells' places in each tick in which any was moving, or a verdict had changed, which took 8%.
Stocks are now taken in every 400 ms, and moves are looked at every 250 ms. The rest of its profile is flat. Its gateway and the network's tunnel together take about as much as its own thread.
