# No write for 5 s, or no output for 2 s, with a working majority (partly open)

**Found by** the simulator's sweeps on 0.2.0 (K21, K28, K29).

## Causes

- **A. States were fetched 64 blobs at a time, however small.** Each stretch cost a round trip, so 200 KB in small blobs took a replay 2 s on long links.
  Now 1,024 are asked for, within the same 4 MB. Tests: `a_thousand_small_blobs_of_a_state_cost_one_round_trip`, and the regressions `runner-fetches-many-small-blobs` and `crowd-resumes-from-many-small-blobs`.
- **B. Each new roster makes the batches in the shards start again.** Nodes that returned one after another changed it more often than a batch could get through.
  With shards it now stands for a second after a second of changes. That can delay a node's return by a second. Tests: the regressions `restarts-in-turn-starve-the-shards` and `rosters-starve-the-shards`.
- **C. Of newcomers that got their votes together, the nearest began to join alone,** and the rest waited for all state to be written twice more.
  A join now waits up to 450 ms for them. Test: `newcomers_that_get_their_votes_together_join_together`.
- **D. A join takes over 5 s (open).** Each step writes all state again, in four or five checkpoints. The simulator takes a newcomer for a member after 5 s, and its next fault then leaves no majority of the
  true members. The status does not count on that newcomer. A newcomer that misses the others' checkpoint still joins after them.
- **E. Several leaders are lost in a row (open).** Each costs an election, and the times add up.
- **F. [A bid that could not win](a-hopeless-bid-held-up-an-election.md) took all its time.** That was 11714273.
- **G. A reactor runs out of time, and a second fault follows (open).** The checks once excused that second. Scenarios: `hang-and-lost-leader`, `newcomers-replay-slowly`.
- **H. History is lost while members keep restarting (open).** The leader gives it up only once all have answered one search, and a sink waits until then.
  Scenario: `history-lost-while-nodes-flap`.
- **I. A leader loses its quorum of voters while restarted nodes are up (open).** It saved nothing for 1.8 s, until an election let those count. Scenario: `quorum-needs-restarted-nodes`.
  Resigning after 300 ms where the disks are known to fail mended only one of five failing seeds in 100, and was not kept. In three others, a bid had four promises of five, and waited for over a second for the node whose disk had just failed.
  One of the four had probably missed its probe. To end such a bid early, and probe again, has not been tried.
- **J. A cell with a user's kind waits for a newcomer that replays slowly (open).** Its outputs need a twin, which must replay from the last checkpoint. Sweeps found it in five seeds, all with a reactor that takes 20 time-outs on a new node.
  A single node waited for its first twin as soon as that was a member, which took no fault: `first-twin-replays-slowly` failed in 398 of 400 seeds.
  It now [goes on alone](../two-of-three.md#the-rules) until the twin is level. The wait after lost runners is open.
- **K. Newcomers that were half of the nodes or more did not count as new,** so they replaced a lost twin though old nodes were free.
  Their age is now compared with that of the full members, if those are three or more. Shunning all learners could pile the cells of a forming cluster on its first two nodes.
  The regression `newcomers-outnumber-the-members` failed in 36 of 200 seeds, and now in none of 400.

In the failing seeds that were read, D is also the cause in 11908935. The true roster then has no majority, or needs an operator, so only the simulator's own limit of 5 s for a join is missed.

## Failures in seeds 0 to 400 of each scenario

"Before" is 6d821d9. The causes are from the logs of one to three failing seeds.

| Scenario | Symptom on 0.2.0 | Before | After | Cause | Now |
|---|---|---|---|---|---|
| 11927672 | no write | 8 | 1 | B, then E | open |
| 11929702 | no write | 15 | 16 | D | open |
| 11705959 | no write | 0 | 4 seeds pass | not known | `partitions-after-replacements` |
| 11907761 | no write | 0 | 4 seeds pass | not known | `many-join-and-are-replaced` |
| 11952980 | no write | 0 | 4 seeds pass | not known | `small-disks-are-replaced` |
| 11986529 | late | 110 | 0 | A | `replay-fetches-many-small-blobs` |
| 11770283 | late | 46 | 0 | A | `crowd-resumes-from-many-small-blobs` |
| 11949299 | late | 2 | 0 | probably A | `runner-fetches-many-small-blobs` |
| 11902919 | late | 60 | 10 | C, then D | open |
| 11932263 | late | 2 | 1 | a replay after a lost leader and a muted link | open |
| 11952983 | late | 0 | 0 | not known | `drain-during-a-change` |
| four-leaders | late | 9 | 9 | E | open |

The four whose cause is not known fail on 0.2.0 in their own seeds, and passed before any of these fixes. So they test none of them, and are kept only as hard cases.
Each of A to C was taken out again in turn, and its regressions or its test's scenario then failed.

Not counted, for lack of time: 11908935, 11720920 and 11934684, whose own seeds passed before these fixes, and the two of 150 nodes, 11967413 and 11912622.

**A wrong guess.** In 11929702 a candidate seemed to ignore a promise from a node that had missed its probe. The packets showed that it had them all, and that one was a newcomer's.

## The same on 0.2.0 itself

With its own checks, in seeds 0 to 400:

| Failures | Scenarios |
|---|---|
| 136, 83, 63, 58 | 11986529, 11714273, 11908935, 11902919 |
| 48, 37, 24, 6, 2 | 11929702, 11770283, 11927672, 11952980, 11949299 |
| 1 each | 11705959, 11932263, 11934684, `leader-crawls-and-goes-deaf`, `lossy-successors` |
| none | 11907761, 11952983 |
