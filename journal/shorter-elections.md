# Shorter elections

## The problem
About one seed in 10,000 missed the 2 s, each for another mix of faults. Patching each would never end, so we looked at the near misses, which are some thirty times as
common. Of 2,500 seeds, the 14 slowest had waits of 1.2 to 1.5 s, and nine of them were a plain power cut of all nodes on far links. A restarted node listened
for 600 ms, then waited for its turn, and only then probed. Any second fault on top of that broke the promise.

## What each step gained
The longest wait from a write to a sink, in ms, as the median and the 99th percentile of 100 or 200 seeds, on links of 1 to 50 ms. Outages last 100 ms.

| Step | Power cut of 7 | All 7 killed | Power cut, then the new leader killed | 4 keepers of 9 lost | 4 of 9 lose 30% of packets |
|---|---|---|---|---|---|
| before | 1263, 1467 | 792, 1084 | 1636, 1866 | 994, 1257 | 1186, 3326 |
| probe while listening | 1120, 1319 | 785, 1040 | 1473, 1705 | 997, 1249 | 1216, 2549 |
| probes pass on a resignation | the same | the same | the same | the same | 1191, 2549 |
| probe at once, listen for 320 ms, short later turns | 843, 1039 | 480, 716 | 1157, 1520 | 970, 1207 | 1189, 2395 |

The last column is noisy. Only its 90th percentile moved with passing on a resignation, from 1798 to 1642.

- **Listening** guards against something outside the assumption about disks: all members of an old roster return as old images, while the real cluster runs on.
  Its leader calls the absent every 200 ms, so 320 ms is enough on near links. On far ones with a slow dial it may not be, which we gave up. A roster of one or two keeps 600 ms.
- **Short later turns** make candidates duel more often: with four deaf keepers, 1.5 pledges for each election in place of 1.0. The wait did not grow. Clusters of over 32 keep the long turns.
- **A bid that fails withdraws.** A candidate that had all promises, and knew that they did not suffice, kept its voters for 600 ms or more (11594766, 11507140).
- **Old answers are asked for again.** A candidate that had been held up pledged on them, and deposed the leader that was elected meanwhile. With lossy links, pledges fell from 1.18 to 1.10.

## What failed
- Giving a candidate 320 ms for its promises in place of 600 changed no figure above. It also kept the simulator from finding the planted bug in the fence, whose pattern needs a patient candidate. It is undone.
- Four leaders lost in turn still miss the 2 s in 8 seeds of 300. Followers could tell each other how far the log is saved, which would spare the sinks that only wait for that: six of the eight by their timing. It was not tried.
- We ranked nodes whose replay had overrun by when that was, and kept them marked as slow while they hung. Two nodes then passed a cell back and forth for ever, and its
  reactor never timed out. Now there are two ranks, and they hold until the next checkpoint.

## Other stalls found on the way
| Seen | Cause |
|---|---|
| A drain never ended (10066435) | The staying nodes had flaky links, and so were as unwanted as the draining ones |
| A cell stayed on two hung runners (11137703) | A runner that had caught up could replace one only if the other kept up |
| A hang cost two time-outs (31004488) | The cell was moved for balance while it hung |
| A change held waves for 1.4 s (31200828) | A cell had lost its runners, and new ones start only once a wave names them |
| A replica called itself damaged after a power cut (11103146) | Bytes that were unreadable before its readmission still counted |
| Small disks filled for good (10031960, 11119724) | A primary with a large disk chose how long all keep its blobs. This is inferred from the sizes: the seeds have since shifted |
| 161 small machines elected a leader every second (11549279) | Each new leader sought some 1,400 tiny blobs from all nodes at once, and the answers kept it from its heartbeats |
| 150 small machines saved nothing while a minority was wiped every 78 ms (31500010 with `--nodes 150`) | Each restart made a roster, and sending those filled the leader's link. Repeated returns are now noted once a second |
| A node that had caught up was convicted by its anchor (11700174; 8 of 60 seeds of its scenario, then none) | One start read a corrupt segment, and the next took its summary's word, so the seals differed |
| A writer waited 12 s on each dead node (31400264) | Its longest patience was doubled twice |

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

Each node is following a leader, has promised a candidate, is waiting for its turn, or is bidding.
A candidate probes, syncs its own promise, and collects the others'. Each promise brings that node's fragments of the blocks since
the last checkpoint that the candidate lacks. If that would be much, they bring only the last waves, and a few nodes send the rest ([why](a-long-log-in-an-election.md)). Keepers lack few, so they bid first, also after a restart. A bid that fails is withdrawn, so that the next can begin at once.

A bid dials every member, so only the first 8 to 24 nodes in line are *eager*, fewer in a larger cluster (`log/election/turns.rs`). Each later node has a turn of its own, at least 250 ms after the one before,
and waits while a rival probes. Above 32 nodes, a late or repeated bid asks only 32 members until one answers, and a sample of up to 8 more if those are silent. A bid's time doubles while its answers come too late.

For each wave in turn, the new leader looks at the blocks that it can rebuild and that follow from the one before, and takes the one from the highest term.
It stops at the first wave with none, and saves again those that are not known to be saved. If the promises do not suffice, the status says whom
the cluster waits for, and an operator can vouch for the disks.
