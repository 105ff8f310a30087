# Electing a leader after every node has restarted

Such an election needs a synced promise from everyone. In one run of the outside checker, 150 nodes on one disk were back for 32 s
before they had a leader. That run's logs were not kept, and other runs took 0.3 s. So what follows is a cause that gives the same
picture, not a proof that it was that run's.

Neither slow processors (200 times, simulated) nor slow disks did it alone. It took slow disks and one node that starts late:

1. While they waited, all 149 became candidates. Each yields to a rival only once, and that was long used up.
2. The last node made them all ready at once. Each higher term cost every node another sync, so the slowest missed the 600 ms for promises.
3. That time doubled for a candidate who had got a promise late. But terms are drawn at random, so the next round had another in front.

On real processes, we started 150 nodes 30 ms apart with links of 1 to 50 ms, the last one 2 s late. A preloaded library made each sync take
50 to 400 ms more, for the first 45 s. The machine was busy with other work.

| | Slow syncs: from the last start until ready | Rounds | Usual syncs | Their processor time |
|---|---|---|---|---|
| `cb8771b` | 41, 16 and 42 s; two ended only with the slow syncs | 71, 28, 74 | 0.3 s | 20 to 22 s |
| Now | 1.6 to 3.2 s in six runs | 2 or 3 in the three that we counted | 0.3 to 0.4 s | 7 to 8 s |

Two things changed together, and we did not measure them apart. The time for promises doubles with the rounds since the last leader, which every
candidate can read from the terms. And of restarted nodes only 16 bid at once, and then four more each second, which spares most connections.

| Not built | Why |
|---|---|
| Several seconds for promises from the first round on | Promises carry the clocks. One that waits that long in a pause would set wave time back by more than the second that is allowed |
| Doubling after any failed round | Where a majority suffices, a dead candidate would bind the others past the limit of 2 s. That was `election-after-a-lossy-spell` |

The price: a node of late rank does not know for a while whom the cluster waits for. Its status names a candidate that does.

The same slow disks showed a second bug in the simulator, `saves-slower-than-questions`.
