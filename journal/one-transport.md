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

**A connection for each class, or one?** Only one connection was built: segments of at most 256 KB, queued by class in the driver, and `TCP_NOTSENT_LOWAT` so that the
kernel holds little. The argument against three is that a packet is the cost that matters, and one write carries all classes. It was not measured, so this choice is still open.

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

## What this step gained by itself
In the simulator at 40 µs and 30 ns, where 0.1.0 collapses: no election, p50 187 ms, p99 368 ms, and the busiest core at 83%. That includes relays for the leader's packets.
The rest came from [trees](trees.md).
